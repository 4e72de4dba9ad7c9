# H36: a dealt tree got the skew of timed ones

**Status:** fixed

**Found by** a model, on the next fresh seed after [H35](H35-slight-skew-undoes-a-far-one.md).

**How it showed.** `tracefold fidelity --workload messy --seed 33312 --regions 2 --rate 70000 --services 400 --no-profiles` missed the gate on bursts, at 5.3 s against 5, with no flag.
A failed request that had ended with its client was regenerated 10 s after it.

**Cause.** A path keeps the usual distance of its spans that lie outside their parents, and dealt trees get that distance. It was averaged over all of the path's trees.
But the trees with far skews are timed, and need none. So their skews of 51 s went into the distance for those that were a millisecond off.

**Fix.** Timed trees are left out of that average. The run is now 2.5 s off, and messy's seed 33301 at 150,000 spans/s went from 3.9 s to 2.5. Spans after the root went from 3.0 to 4.1 points in the first, and from 2.4 to 1.8 in the second.

**Tests.** `TestADealtTreeTakesNoSkewFromTimedOnes` in `internal/model/regen`.
