# W135: late spans left traces in pieces with no mark

**Status:** fixed. It is what the fix of [P43](P43-torn-traces-unmarked.md) left.

**Found by** an independent test of that fix, run by a model.

**How it showed.** Callees came five windows late, while their callers' region was cut off. An export of their window had 40 traces for 20, and no warning.

**Cause.** The mark for keys that have not come went only by the models up to a window after the absent region's last.

**Fix.** Any unanswered model in reach marks the windows that it has late spans for, if those have a fragment with no parent.

**Tests.** `TestAnExportSaysThatLateSpansLackTheirKeys` in `internal/center/query`.
