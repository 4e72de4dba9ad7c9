# F6: Zipkin's shared ids lost calls across regions, and counted twice across a cut

**Status:** partly fixed: three cases that the spans at hand cannot show are open.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** 100 calls to another region showed as 0, and 100 of which half were late as 150.

**Cause.** Shared ids were linked only within a piece. A server's fragment named its client's parent.

**Fix.** Such a fragment also has the key of its own id, and a client with that key comes before the parent, in the sums and in regeneration. A shard also parts a server from its client's parent if it remembers the client. A client's own children, such as `tcp.connect`, no longer go under the server.

**Cost.** Models of version 4. For a minute of the reference load at 100,000 spans a second, the model is 10.95 MB where it was 10.76, and its ask 261 kB where it was 141.

**Considered, or wrong at first.** Nothing in a span says that its id is shared, so three cases would need a key for every server span, and are left. A client with no parent is not joined with its server, though its call counts by its peer. A server that is fitted with its client's parent before the client comes goes under that parent, and the call counts twice. A span that is fitted with a client that shares its parent's id, but without that parent, goes under the client. The property test keeps clear of these.

A second look changed nothing. The first case needs a key for every root server span, which is about 12 bytes a trace in every model. The other two could be joined by cutting off each span that crosses services in an unusual way. That would make fragments of every call from a service without client spans, to mend an order that a sender's own batches do not give.

**Tests.** `TestNoAnswerDependsOnWhereATraceWasCut` in `internal/center/query`. Expected to fail, for the first open case: `TestARootClientThatSharesItsIDIsJoined` in `internal/center`.
