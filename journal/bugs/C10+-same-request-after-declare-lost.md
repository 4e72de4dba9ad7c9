# C10+: the same request counts twice though the region has its digest

**Status:** open. It is what the fix of [C10](C10-resend-after-lost-fingerprints.md) left. It was also reported as V32.

**Found by** an independent test of backup, restore and upgrade, run by a model.

**How it shows.** After `declare-lost`, a request of 1,000 spans that was sent again counted as 1,323, in a marked window.

**Likely cause.** Intake looks only in files of digests that are over eight minutes old.

**Tests.** `restore/same_request_after_declare_lost` in `test/cases`.
