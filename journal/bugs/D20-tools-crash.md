# D20: `regenerate` panics, and `load` swells

**Status:** open for the swelling of `load`. The panic is fixed.

**Found by** an independent test of the clients and connectors, run by a model; also a model's reading of this journal ([scale](../scale.md)).

**How it shows.** `fit` wrote the model, and `regenerate` ended with `index out of range [-1]`. `load` reached 12 GB a few minutes after an edge fell silent.

**Cause.** The window's end overflows (`model/regen/windows.go`). The cause in `load` is unknown.

**Fix.** The last window ends where time does, and a root is never asked for its parent.

**Tests.** None shows the swelling of `load`. `TestASpanThatEndsAtTheLastNanosecondRegenerates` shows the fix.
