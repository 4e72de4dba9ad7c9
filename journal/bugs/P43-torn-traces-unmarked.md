# P43: traces come in pieces with no mark while their keys are missing

**Status:** fixed.

**Found by** an independent check, run by a model.

**How it shows.** After its wait of 20 s, an export had 54 traces for about 30, and no warning.

**Cause.** Only answers about calls got the mark for missing keys.

**Fix.** Searches, shapes and exports are marked for the windows whose fragments a region has yet to answer, and for those with a fragment that found no parent where keys are gone.

**Tests.** `TestAnExportWhoseKeysDoNotComeSaysSo` in `internal/center/query`.
