# W31: what only a shard can tell is wrong when a cut parts one process's spans

**Status:** partly fixed. The rows that c298602d had right are right again, and so is a query over HTTP.

**Found by** the test that was written for [W2](W2-call-with-side-call-vanishes.md) and [W3](W3-requests-vanish-as-nested.md).

**How it shows.** Each of these is right if the two spans are fitted together, and wrong with no mark if they are not.

| The spans | Apart, they counted as |
|---|---|
| A call and its transport, with unrelated names for their peer | Two calls. c298602d had one |
| An SDK's span and the request beside it; a mapper's and its driver's, with a span between | Two calls |
| A failed RPC that names no peer, and its request with the status 200 | Two calls. c298602d had one |
| A query and its HTTP request, if the database sends spans | Two calls |
| A query and its callback's; a mapper's span and its several queries | One call |
| Two sibling server spans of one request | Two requests |
| A `receive` of the kind consumer that has a parent, and its message | Two requests. c298602d had one, also for a batch |
| Two requests with a leaked context, less than 268 ms further apart than the slowest of their kind takes | One request, at times |
| A server span, and a framework's that begins after the client has gone ([W190](W190-layer-after-an-abort.md)) | Two requests |
| A request, and a redirect or retry in its callback ([W191](W191-request-in-a-callback.md)) | One call, unless the first failed and they come in order |
| Calls with equal ids | An extra open call, at times |

**Cause.** The center has only rows, parents and stamps of 134 ms. It would need each end's exact times and scope.

**Fix.** A join applies the shard's own rules for a transport, with the caller's duration from its anchor and the longest of the fragment's kind. A `receive` span is withdrawn as a request when its message is joined.

The stamps' details of [W126](W126-side-call-apart.md) also tell a callback's query, a mapper with a span between, and quick leaked requests. Every query and server has them, so the order in which the spans come does not matter.

**What is left.** A mapper directly above several queries needs to know which of them have statements. An SDK beside its request, sibling servers and equal ids need a key between siblings.
Without details, as from a thinned reserve, a side call that takes over half of its call's time, comes to the same and ends within 268 ms of it is taken for its transport.

**What the [exact counts](../exact-counts.md) change.** They are right under every cut, and each wrong number of calls has a doubt, but for the extra calls to `(callee not seen)` that equal ids and an SDK beside its request make. A doubt for spans that name nobody was built and taken out, as any wrapper without a peer raised it. The requests served are no part of the graph, and still have the faults above with no mark.

**Tests.** In `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`, "an alias below", "an RPC with no peer that fails", "a query over HTTP to a database that sends spans" and "an old receive under its producer" have the fix. Those two, and those with wrong requests served, are expected to fail when they are cut by span. The others want a doubt. `TestLayersAreToldApartAcrossASeal` there has the details.
