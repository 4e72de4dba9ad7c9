# W65: the graph's new rules broke counts that c298602d had right

**Status:** fixed. No release had it.

**Found by** an independent test of the service graph's fixes against c298602d, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| After an upgrade, a service whose consumer spans all say `receive` had no messages or requests for a day | Older rows lack the operation, so the center remembered them as consumers of these spans' messages | Such a span is a poll only once one model has had it and a consumer of another name |
| A query vanished, with its failure, if a traced service was called under it | Any server below answered it | A server that is not directly under a query answers it only if the shard found that the spans between carry it |
| A browser's request counted as a second call of a client in its trace | The client was taken to be behind a silent proxy, though another model answered it | A client with a callee of its own fosters none |
| Failures behind a gateway counted for a healthy service | Only an HTTP status was a sign of a gateway | So are an operation that nobody has answered, and good calls of which only some are answered |
| A failed RPC over HTTP counted twice | Its request had the status 200, and was taken for a side call | It is the transport if it has a longer form of the name, or fills the time of an RPC that got a response |
| A dead callee lost its `service.namespace` | That was not its namespace in Kubernetes | The center remembers who answered at the name |
| Nested servers on two hosts were two requests | One clock was ahead | Only one process's times are compared |
| A mapper's query counted twice | The driver's span for its pool was taken for a second query | Beside one span with a statement, the others are no queries |

**Cost.** The hidden dimension has one more value, and a shard makes one more pass over traces that have queries. Neither was measured.

**What failed.** Marking the queries that have a side call, and not those that are carried, still lost queries in older models and across cuts.

**What is left** is W60 to W64, and two more rows in [W31](W31-layers-in-different-pieces.md).

**Tests.** `TestAServiceWithOnlyReceiveSpansKeepsItsMessagesAcrossAnUpgrade`, `TestADeadCalleeKeepsANamespaceThatIsNotThatOfKubernetes`, and renderings in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
