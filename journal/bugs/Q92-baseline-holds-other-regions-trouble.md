# Q92: the baseline of trouble that spread held the other regions' trouble

**Status:** fixed.

**Found by** an on-call trial of the UI, run by a model.

**How it showed.** A table read "5.5% → 19.5%", where 0.5% was usual.

**Cause.** A baseline left out lasting trouble only in the change's own regions, but some tables add up all.

**Fix.** It ends before the same kind of trouble began in any region, if three windows are left then.

**Tests.** `TestTroubleThatSpreadsIsComparedWithTheTimeBeforeItBeganAnywhere` in `internal/center/analysis` failed before.
