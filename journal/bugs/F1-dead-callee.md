# F1: a callee that was wholly down had no failed calls

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** With `payments` down for two windows, `edges` had 100 calls and 0 failed, of 300 and 200.

**Cause.** A peer was taken for a service only if the caller's own model had spans of it. A callee in another region never got its unanswered calls either.

**Fix.** Sums have a new table of who answered at each peer. Each center node keeps a day of that, and of services' names, from all regions (`sums.Known`), and asks it where the model does not say. The same table says who has consumer spans for a topic, so `receive` spans no longer count when their consumers are in another model.

**Cost.** Sums of version 5. A node reads an index and one table of every sums file, and of a day's roll-ups when it starts. A callee that has been silent for a day, or whose first span the center has yet to see, is still a host. Sums that are made again after every copy was lost may choose another callee than their joins withdrew from. Stored windows keep their old answer.

**Considered, or wrong at first.** Deciding at query time would have mended old windows too, but a Kubernetes name or an address is in another block than its service. The property test found that with Zipkin's ids a join can show a wrong callee at a peer for a while. So an undone join is unlearned, and a peer that names a service comes first. Until it is undone, unanswered calls to such an address count for the host; the test's calls with shared ids name their service.

**Tests.** `TestTheCallsToACalleeThatIsDownCountForIt`, `TestACalleeThatHasNeverAnsweredIsKnownByItsName` and `TestAMessageCountsOnceThoughItIsProcessedInALaterModel` in `internal/center`; `TestNoAnswerDependsOnWhereATraceWasCut` in `internal/center/query`.

**See also** F19: an internal span between client and callee hides failed calls.

**Since then.** The memory of who answered at each peer could blame the wrong service, and is gone. An unanswered call counts for what its span names. [Three rules for the service graph](../service-graph.md) has the reasons.
`TestAnUnansweredCallCountsForWhatItsSpanNames` in `internal/center` shows the wrong blame on 732badbd.
