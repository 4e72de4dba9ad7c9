# G21: a search by a value answered for the wrong window when most spans were late

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** It found 9 traces in a window that had none with that value, with no warning.

**Cause.** The fix of G6 took a model's busiest window for its own.

**Fix.** The center says which window a model was sealed for.

**Cost.** None.

**Tests.** `TestASearchByAValueDoubtsItsWindowWhenMostSpansAreLate` in `internal/center`, which failed before.
