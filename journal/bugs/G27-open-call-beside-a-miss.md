# G27: a call that could not be joined counted in the next window, unmarked

**Status:** fixed.

**Found by** the [property test of unknowns](../unknowns.md), seed 10.

**How it showed.** The center lost a caller's model before a late callee came. The callee's window was marked. The next one had a call too many, and no mark.

**Cause.** The caller's span stays an open call in its own window, which need not be the callee's. Only the callee's was marked.

**Fix.** The windows in which the lost model's sums count open calls are marked too. Widening each mark by a window was tried first. It marked windows with no calls, which an existing test refused.

**Cost.** Such a miss reads the lost model's sums.

**Tests.** That seed is one of the two that `go test ./test/unknowns` runs. It failed before.
