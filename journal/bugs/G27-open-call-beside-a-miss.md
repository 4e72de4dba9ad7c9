# G27: calls beside a mark were wrong, and had none

**Status:** partly fixed: the first two windows of a cut are open.

**Found by** the [property test of unknowns](../unknowns.md), seeds 10, 103, 110 and 124.

**How it showed.** The center lost a caller's model before a late callee came. The callee's window was marked. The next one had a call too many, and no mark.

**Cause.** The caller's span stays an open call in its own window, which need not be the callee's. Only the callee's was marked.

**Fix.** The windows in which the lost model's sums count open calls are marked too. Widening each mark by a window was tried first. It marked windows with no calls, which an existing test refused.

**Cost.** Such a miss reads the lost model's sums.

Three more of the kind came with further seeds:

| Seed | What was wrong | Now marked |
|---|---|---|
| 103 | A region refused a callee. Its caller was an open call in the next window | The windows beside an incomplete one, in its own region as in the others |
| 110 | A flat model gave up a callee's key. Its caller in another region was an open call, and counted for another service | A service with open calls, when any model of the range gave up callers' keys |
| 124 | A callee ended in the last window before a cut, and its caller in the first behind it | That last window, where it has spans with no parent, once the cut region is two windows behind |

For its first two windows a cut is not told from an ordinary delivery, so the last case is unmarked until then. To mark it sooner would mark the newest window of every region that has such spans.

**Tests.** None for what is left. For the fix, `go test ./test/unknowns` runs those seeds. Each failed before.
