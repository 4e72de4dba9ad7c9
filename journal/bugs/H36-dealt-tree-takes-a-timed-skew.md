# H36: a tree without stored times gets the skew of those with them

**Status:** fixed.

**Found by** a model, on a fresh seed of `tracefold fidelity`.

**How it shows.** A server that had begun 3 ms after its client regenerated 2.8 s after it, with no flag.

**Cause.** A path's usual skew was averaged over all its trees, also those that keep their own times.

**Fix.** It is averaged over the trees that are dealt, if there are any.

**Tests.** `TestADealtTreeTakesNoSkewFromTimedOnes` in `internal/model/regen`.
