# H35: a slight skew is taken to undo a far one

**Status:** fixed.

**Found by** a model, on a fresh seed of `tracefold fidelity`.

**How it shows.** A span that had ended 1 ms before its call began regenerated 20 s before it, with no flag.

**Cause.** Regeneration undid a far skew at the next call that seemed off the other way, however little.

**Fix.** A call that is off by less than a tick, and by less than a 256th of the skew, undoes nothing.

**Tests.** `TestASlightSkewDoesNotUndoAFarOneAcrossACut` in `internal/model/regen`.
