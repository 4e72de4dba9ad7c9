# B762: `costs/intake` misread a range of centuries ago

**Status:** fixed. No release had it.

**Found by** a model, which tried odd ranges on a running cluster.

**How it showed.** A range in the year 1 had no bytes and no gap, as if the rings reached back that far. One before the year 0 got status 500.

**Cause.** The range goes to the regions in Unix nanoseconds, which overflow before 1678. JSON has no form for a negative year.

**Fix.** A range whose last ten minutes begin before 1970 gets status 400.

**Tests.** `TestARangeThatNoRingCanHoldIsRefused` in `center/costs`.
