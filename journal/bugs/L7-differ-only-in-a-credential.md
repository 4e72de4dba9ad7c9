# L7: data that differs only in a blanked value counts as one

**Status:** open.

**Found by** an independent test of senders and the Collector, run by a model.

**How it shows.** 1 of 100 acknowledged spans counted, with no mark.

**Likely cause.** Credentials are blanked before the hash that tells a span without ids, or a profile, from its resend.

**Tests.** `senders/differ_only_in_a_credential` in `test/cases`.
