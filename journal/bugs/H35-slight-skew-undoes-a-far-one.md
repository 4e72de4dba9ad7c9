# H35: a slight skew is taken to undo a far one

**Status:** open.

**Found by** a model, on a fresh seed of `tracefold fidelity`.

**How it shows.** A span that had ended 1 ms before its call began regenerated 20 s before it, with no flag.

**Likely cause.** Regeneration undoes a far skew at the next call that seems off the other way, however little.

**Tests.** `TestASlightSkewDoesNotUndoAFarOneAcrossACut` in `internal/model/regen`.
