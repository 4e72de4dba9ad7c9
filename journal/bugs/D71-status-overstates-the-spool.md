# D71: `status` promises more time in the spool than there is

**Status:** fixed.

**Found by** a failing simulation of unreleased work.

**How it shows.** With the link cut, `status` foretold push-back four minutes too late.

**Cause.** `windowsLeft` divided the room for models and keys by the size of a model alone, though each window also adds a reserve of keys.

**Fix.** It adds the part of the last reserve that never [gives way](../thinning-keys.md).

**Tests.** `TestReservesThatCannotBeSentPushBack` in `test/sim` now holds the forecast to three minutes too.
