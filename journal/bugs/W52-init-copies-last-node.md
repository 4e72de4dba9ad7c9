# W52: `init` copied the last node's settings if no two files were alike

**Status:** fixed.

**Found by** an independent test of the fixes to rules and to `init`, run by a model.

**How it showed.** Three of four edges were given a new `link_rate` and dimension, and each had its own `memory_bytes`. The fourth file was left alone, as a dead node's is. An added edge got the fourth's settings.

**Cause.** The fix of X20 compared whole files, so any difference between the live nodes left each with one vote.

**Fix.** Each setting is chosen by itself. A new region had taken its `window` and `grace` from the last file of all, and now takes the most usual too.

**Tests.** `TestANewNodeTakesEachSettingFromMostFiles` in `cmd/tracefold`, which failed before.
