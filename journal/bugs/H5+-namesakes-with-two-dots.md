# H5+: functions of one name merge if that name has two dots

**Status:** open. It is what the fix of [H5](H5-merged-identities.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** Two functions in different files, with 30% each, became one with 60%.

**Likely cause.** The file of such a name is not kept.

**Tests.** `remainders/namesakes_with_two_dots` in `test/cases`.
