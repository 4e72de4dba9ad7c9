# F17: counts under a flat service depend on the cut

**Status:** partly fixed: three corners are open. It was F3 and F7 by another trigger, and 2416ff7 has it too.

**Found by** an independent test of the fixes to calls, run by a model.

**How it shows.** Under a gateway whose spans were kept flat, requests served read 200 for 100, and calls to a late callee 0 of 100, with no flag.

**Cause.** A flat span cannot be joined. That was marked only if it had a key, only on calls, and only in its own window. A late child describes its parent by a claim, which then found nothing, in silence. Flat cells also judged a call by its direct parent.

**Fix.** Calls in flat cells follow their leads, as in [F16](F16-setup-span-names-host.md). What a lost join leaves unknown is marked:

| Lost | Marked |
|---|---|
| A claim's parent, or a flat fragment's claim | The fragment's requests and first calls. If its top serves, all calls in its window |
| A fragment's key, or that of a span which serves and is waited for | The service's requests served in that window, whichever model has them |
| A caller's key | Also the windows in reach that have unjoined fragments |

A full shard now remembers its flat pieces, so that their late children have claims.

**Cost.** The joins stay lost: their keys are what the link had no room for. A query of calls also reads the flags of coarsened windows for 15 minutes around it.

**Considered, or wrong at first.** Marking every service with a flat span would mark all that are under a coarsened gateway, cut or not. So three corners stay unmarked. A caller with no open call, if it has no joined call to the callee in the range and the callee's flat span had a key: the callee's edges and the whole graph are marked. A flat outer request that ends in a later window than its inner one: only its own window is flagged. A late span that serves nothing, under a flat span of another service.

**Tests.** `TestCutsUnderFlatSpansAreRightOrFlagged`, `TestAFlatProducerMarksTheWindowOfItsConsumers` and `TestAFlatAttemptIsPartOfItsCall` in `internal/center`; `TestNoUnflaggedAnswerDependsOnWhichSpansWereFlat` in `internal/center/query`. Expected to fail, for the first corner: `TestACallerWithoutClientSpansIsMarkedForItsFlatCallee`.
