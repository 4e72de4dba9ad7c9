# F6: Zipkin's shared ids lost calls across regions, and counted twice across a cut

**Status:** fixed. The last section says how; the rest is from the first fix.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** 100 calls to another region showed as 0, and 100 of which half were late as 150.

Three cases outlasted the first fix. A root client was not joined with its server. A server that was fitted with its client's parent counted twice once the client came. A server's children went under its client, if they were fitted with that alone.

**Cause.** Shared ids were linked only within a piece, and nothing in a span says that its id is shared.

**Fix.** A server's fragment also has the key of its own id, and a client with that key comes before the parent. For the three cases:

| Case | Now |
|---|---|
| A root server, or one under its client's parent | Every server's key is in the reserve. The client is the top of its piece, so only such clients ask. The sums and regeneration move the server under it |
| A server's children under its client | The shard cuts off those that serve nothing, and those of services that it has seen share ids. They are joined by key |
| The same, for a service that the shard has never seen with its client | That piece is, span for span, an ordinary call. The center sees that the client has a server elsewhere, and marks the window |

That mark was at first only on the edges, and the property test hid it by teaching each region which services share ids. Without that, 4 of 50 drawings had wrong trees with no mark, and 2 wrong counts of requests served.
Searches, exports and shapes now have the mark too. Requests served have it if the span may be nested in the server. A look-up by id has no place for a mark, and can still show such a span under the client.

A server under its client's parent is also marked, if that parent is itself in a call or in the server's service.

**Cost.** Models of version 4. A client at the top of a piece ships its key, unless it says whether its parent is remote, as OpenTelemetry's do. At first those did too if they got no answer, which filled a simulated spool. [D45](D45-root-clients-keys.md) has what the others cost. A span that is cut off ships a key, and its duration is dealt apart from its parent's. See [F10](F10-forgotten-parents.md) for the reserve.

**Considered, or wrong at first.** Twice the three cases were left, as they seemed to need a key in the model for every root server. Asking from the client's side needs almost none.
Cutting off every server under a span that is no client would have made fragments of all calls from services without client spans. The attributes that the Collector's Zipkin receiver adds were not used as a sign: senders that do not share ids get them too.
With a key for every span, a claim on a root began to fit a fragment of the same trace that looked like it. A claim now says which it means.

**What is left.** A client whose propagator sends no parent id makes its server a root. If that client has a parent or is OpenTelemetry's, and no shard of the server's region has seen the service share an id, its call still counts only by its peer, as one that got no answer. Both ends then look like ordinary spans. Joining them takes an ask for every root server or for every unanswered client, which all 12 regions would have to receive.

**Tests.** `TestSharedIDsAreRightOrMarkedWhereverTheyAreCut` and `TestNoAnswerDependsOnWhereATraceWasCut` in `internal/center/query`. The latter no longer keeps clear of the three cases. `TestNoUnmarkedAnswerDependsOnWhereAStrangerWasCut` is the same with no service known to share ids. Expected to fail: `TestAnUnknownServerThatWasNotToldItsParentIsJoined`.

## The fourth case

A root server now asks for its client if it looks translated from Zipkin's format: it has no span flags, has tags but no instrumentation scope, and its id is not the low half of its trace's.
Zipkin's tracers give a true root that id, so their true roots cost nothing. Of the three root servers in the public capture of Zipkin traces, two have that id, and none has a scope.

| Option | Result |
|---|---|
| Count every root server from `(caller not seen)` | Not built. Every entry service would get an edge that says nothing, and every sum of failed calls would gain its failed requests |
| Every root server without flags asks, up to 1,024 for a service and window | Built. It joined the bare spans of the old test, and broke nine other tests for true reasons. In one, the links of a model grew from 144 to 12,197 bytes. A center at its limit kept less history, flat trees flagged every entry service, and regions with no cut call were marked for other regions' losses. Any SDK that sets no flags would have paid that |
| Only roots with `net.host.ip`, which the Collector's Zipkin receiver adds | Not built. Endpoints are optional, and the capture has none |
| Only roots that look translated | Chosen. No other test changed |

Only Zipkin's format has shared ids. If something else sends such a server with a scope or with no tags, it is taken for a root, and the client's call counts once, for what the client names.
A look-up by id in Jaeger's API now has the window's warning about spans under the wrong parent.

**Tests.** `TestAnUnknownServerThatWasNotToldItsParentIsJoined`, whose server now has a tag, and `TestAClientWhoseServerLooksLikeAnyRootStillCounts`.
