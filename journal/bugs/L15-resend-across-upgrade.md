# L15: a resend across the upgrade counts twice if it is now blanked

**Status:** open.

**Found by** an independent test of backup, restore and upgrade, run by a model.

**How it shows.** 30 samples counted as 60, and so did 30 spans without ids, with no mark.

**Likely cause.** The identity is taken after blanking, so it differs from the one that 732badbd stored.

**Tests.** `restore/resend_across_upgrade` in `test/cases`.
