# D71: `status` promised more time in the spool than there was

**Status:** fixed.

**Found by** `TestKeysInModelsTakeTheKeysRoom` in `test/sim`, which began to fail in every run. We did not look for the change that exposed it; models had just become smaller.

**How it showed.** With the link cut, `status` foretold push-back four minutes later than it came.

**Cause.** It divided the room that was left for models and keys by the size of a model alone. Each window also adds a reserve of keys. With both, it is one minute early in that test.
