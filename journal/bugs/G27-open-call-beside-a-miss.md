# G27: calls beside a mark were wrong, and had none

**Status:** fixed. The last section says how; the rest is from the first fix.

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

At first the last case was unmarked for two windows, as deliveries alone do not tell a cut from an ordinary wait. Heartbeats do: that window is now pending once the region has been silent for 20 s. The mark ends with the cut. [G34](G34-caller-far-behind-a-cut.md) extends it to earlier windows.

**What is left.** While a region is heard, its next window may still hold the caller of a span in the newest one. That call is missing until the window comes: ordinarily one window later, and at most two before it is marked. A caller that runs on, as a job does, leaves its call missing until it ends.
Such a span looks like one that a browser called. Marking it would mark the newest window of every region with browsers, always. Marking only when one region is a window ahead of another would do so for some seconds of every window.
The README's row also has what [G37](G37-old-models-lost-keys.md) left unmarked in an old center's data. No test shows that case.

**Tests.** `go test ./test/unknowns` runs those seeds. Each failed before. In `internal/center/query`, `TestACallWhoseCallerIsJustBehindACutIsPending`, and expected to fail, `TestACallWhoseCallerIsInTheNextWindowIsCountedOrPending`.

## A node for callers that were not seen

What was left above treated the choice as one between a missing call and a mark. There is a third way: count the call, and say that its caller is not known.
[Three rules for the service graph](../service-graph.md) has the design and the options. The case of an old center's data stays as it was stored, and expires with `retain_sums`.

**Tests.** `TestCallsAddUpToRequests` and `TestARequestWithoutACallerKeepsItsFigures` in `internal/center`. `TestACallWhoseCallerIsInTheNextWindowCountsAsNotSeenUntilThen` replaces the test that was expected to fail.
