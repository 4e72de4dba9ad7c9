# H36: a tree without stored times gets the skew of those with them

**Status:** open.

**Found by** a model, on a fresh seed of `tracefold fidelity`.

**How it shows.** A server that had begun 3 ms after its client regenerated 2.8 s after it, with no flag.

**Likely cause.** A path's usual skew is averaged over all its trees, also those that keep their own times.

**Tests.** `TestADealtTreeTakesNoSkewFromTimedOnes` in `internal/model/regen`.
