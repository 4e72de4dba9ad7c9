# V3: behind a proxy that sends no spans, every call counts twice

**Status:** fixed.

**Found by** an independent test of the center, run by a model.

**How it showed.** 100 calls with 10 failures showed as 200 with 20. Release 732badbd was right.

**Cause.** The client counted as an open call, and the server as a call from `(caller not seen)`. No key ties the two.

**Fix.** A shard that has both puts the fragment's foster anchor on the client that names its service and ran nearest to it (`model/proxies.go`). The center joins them, and undoes that if the proxy's spans come after all.
A client that failed must have been running when the server began, so a browser's request does not hide a call that never arrived.

**Wrong at first.** A server whose client span was lost was paired with a sibling client, whose own server was only late. `TestOneDamagedNode` caught that.
The shard now proposes nothing if the trace has a direct call to that service, and the center undoes a pair once a key shows another answer.
If one call loses its client and another its server, the two that are left cannot be told from one call through a proxy. So the load's record now has the true caller of a span whose client was lost, which `check` allows and does not require.

**Considered.** Linking the two in the shard could not be undone. Netting the two kinds of row in a query would bring [G27](G27-open-call-beside-a-miss.md) back.

**What failed.** Two lost spans in one trace look just like a proxy: one call's server, and another's client. When a load stops abruptly, that gave a server to the wrong caller in 3 of 4 runs.
The trace alone cannot tell, but its neighbours can. So a shard remembers for ten windows which callers and addresses were answered directly, and proposes none of their clients (`TestTwoLostSpansAreNotTakenForAProxyWhereCallsGoDirectly`).

**What is left.** [W30](W30-silent-proxy-across-a-cut.md).

**Tests.** `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center` and `TestACallWhoseMiddleIsMissingCountsOnce`; `ledger/silent_proxy_doubles_calls` and `remainders/proxy_doubles_graph` in `test/cases`.
