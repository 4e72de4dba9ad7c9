# F16+: retries without a method or a status count as one call

**Status:** open. It is what the fix of [F16](F16-setup-span-names-host.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** 60 tries of which 40 failed showed as 20 calls with no failure, and no mark.

**Likely cause.** Such spans are taken for the set-up of one call.

**Tests.** `remainders/retries_without_method` in `test/cases`.
