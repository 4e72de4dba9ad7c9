# V17: a rule records one burst twice

**Status:** open.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** Its runs added up to 1,000 failed calls for 500, with no warning.

**Likely cause.** A run takes a model again if it was applied within 3 s of the last run, or has had any join since.

**Tests.** `remainders/rule_sees_burst_twice` in `test/cases`.
