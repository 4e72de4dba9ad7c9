# P5: one request counted twice when two layers traced it

**Status:** fixed.

**Found by** a model, from a report against FastMCP (PrefectHQ/fastmcp, issue 4132).

**How it showed.** 20 calls to an MCP tool showed as 40 calls and 40 requests served. Each had an MCP client span over an HTTP client span, and a server span under each of them.

**Cause.** A server span was nested only if it was under another. MCP's server span takes its parent from the message, and only links to the HTTP span that carried it.
The same happens when two instrumentations of one process each read the request's headers.

**Fix.** A shard looks for a server span that starts during another of its process and trace, and has another name. It is a second layer if it links to a span of its own trace.
Without a link, it must also end within the other, and the two must have one client, or two clients of which one is under the other. The shard gives such a span a dimension, and the center counts its row as nested.
A retry or a mirrored request has the same name, runs in another process or comes later, and still counts.

| Option | Why not |
|---|---|
| Put the inner span under the outer one | It needs no rule at the center. But the regenerated tree would have a shape that never happened |
| Judge it at the center, by the tree's shape | The center has no times, so a retry looks the same. Each join would need the rule again |
| Any server span with a link into its own trace | It needs no second span. But AWS Lambda's instrumentation can link so, and all its requests would vanish |
| Any server span with `mcp.method.name` | Over standard input there is no other server span |

Real traces are stored as they were sent, so they lack that dimension, and a search with `kind=served` at first still found the inner span. The search now runs the shard's own code on each region's part of a trace, and only under that filter.
It sees the whole part, so it also knows two layers that reached the shard apart and were counted twice.

The same kind of bug was on the client's side: a call to a database or a topic counted again for the HTTP request that carried it. [Three rules for the service graph](../service-graph.md) has that.

**Cost.** In one CPU profile of a shard's window of the reference workload, on a busy machine, the search took 0.02 of 13 s, or about 2 ns a span. A server span with such a link takes 9 more bytes in the log. None of the four public captures has a span that this marks.

The two server spans must reach one shard together, as the spans of one process nearly always do. Without a link, their clients must be there too, so such a request from another region still counts twice.
So do two layers that give their spans one name, since a hedged request looks the same.

**Tests.** `TestTwoLayersOfServerSpansAreOneRequest`, `TestRetriesAndMirroredRequestsAreNoLayers` and `TestASecondLayerKeepsItsPlaceAndValues` in `internal/center`; `TestAServerSpanSaysThatItLinksIntoItsTrace` in `internal/span/record`;
`TestASecondLayerIsNoRequestServed` in `internal/center/archive`.
