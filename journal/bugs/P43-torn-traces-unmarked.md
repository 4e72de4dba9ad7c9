# P43: traces come in pieces with no mark while their keys are missing

**Status:** open.

**Found by** an independent check, run by a model.

**How it shows.** After its wait of 20 s, an export had 54 traces for about 30, and no warning.

**Likely cause.** Only answers about calls get the mark for missing keys.

**Tests.** `TestAnExportWhoseKeysDoNotComeSaysSo` in `internal/center/query`.
