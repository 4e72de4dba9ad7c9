# V3: behind a proxy that sends no spans, every call counts twice

**Status:** fixed.

**Found by** an independent test of the center, run by a model.

**How it showed.** 100 calls with 10 failures showed as 200 with 20. Release 732badbd was right.

**Cause.** The client counted as an open call, and the server as a call from `(caller not seen)`. No key ties the two.

**Fix.** A shard that has both puts the fragment's foster anchor on the client that names its service and ran nearest to it (`model/proxies.go`). The center joins them, and undoes that if the proxy's spans come after all.
A client that failed must have been running when the server began, so a browser's request does not hide a call that never arrived.

**Considered.** Linking the two in the shard could not be undone. Netting the two kinds of row in a query would bring [G27](G27-open-call-beside-a-miss.md) back.

**What is left.** [W30](W30-silent-proxy-across-a-cut.md).

**Tests.** `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center` and `TestACallWhoseMiddleIsMissingCountsOnce`; `ledger/silent_proxy_doubles_calls` and `remainders/proxy_doubles_graph` in `test/cases`.
