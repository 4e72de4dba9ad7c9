# F17: counts under a flat service depend on the cut

**Status:** fixed: what a lost join leaves unknown is marked. It was F3 and F7 by another trigger, and 2416ff7 has it too.

**Found by** an independent test of the fixes to calls, run by a model.

**How it shows.** Under a gateway whose spans were kept flat, requests served read 200 for 100, and calls to a late callee 0 of 100, with no flag.

**Cause.** A flat span cannot be joined. That was marked only if it had a key, only on calls, and only in its own window. A late child describes its parent by a claim, which then found nothing, in silence. Flat cells also judged a call by its direct parent.

**Fix.** Calls in flat cells follow their leads, as in [F16](F16-setup-span-names-host.md). What a lost join leaves unknown is marked:

| Lost | Marked |
|---|---|
| A claim's parent, or a flat fragment's claim | The fragment's requests and first calls |
| A fragment's parent, if that may be in another service | All calls in its window |
| A fragment's key, or that of a span which serves and is waited for | The service's requests served in that window, whichever model has them, and in the windows in reach that have requests in or under an unjoined fragment |
| A caller's key | Also the windows in reach that have unjoined fragments, and its callees' incoming calls, if one was joined to an attempt that lacks its call |

A full shard now remembers its flat pieces, so that their late children have claims. A claim says whether its span is in another service, and a fragment with a key goes by its sender's flags.

**Cost.** The joins stay lost: their keys are what the link had no room for. A query of calls also reads the flags of coarsened windows for 15 minutes around it, and so does one of requests served. One flat fragment that may be a call marks the outgoing edges of every service in its window.

**Considered, or wrong at first.** Marking every service with a flat span would mark all that are under a coarsened gateway, cut or not. At first a caller was marked only if its client spans and calls did not tally. That missed a caller without client spans, which no count can tell from a service that calls nobody. It also missed a late span that serves nothing, and an outer request that ends in a later window than its inner one. Fresh seeds of the property test then found a flat span between a call and its attempt, which left the call counted twice for its callee. The text of one more flag then took a simulated spool 14 bytes past its bound, so a model now has these flags as digits.

**Tests.** `TestCutsUnderFlatSpansAreRightOrFlagged`, `TestAFlatProducerMarksTheWindowOfItsConsumers`, `TestAFlatAttemptIsPartOfItsCall`, `TestACallerWithoutClientSpansIsMarkedForItsFlatCallee` and `TestARequestIsFlaggedIfItsFlatOuterRequestEndsInALaterWindow` in `internal/center`; `TestNoUnflaggedAnswerDependsOnWhichSpansWereFlat` in `internal/center/query`.
