# W88: across regions, calls with shared ids count for their caller's caller

**Status:** partly fixed. Spans that look like Zipkin's keep their callers.

**Found by** an independent test of the core, run by a model.

**How it shows.** Servers share their clients' ids, and `b` is in another region than `a` and `c`. Calls from `b` to `c` count from `a`, and again as open calls of `b`. The windows are marked.

**Cause.** The server of `c` has the parent id that the client of `a` has. A shard leaves that to the center only if it has once seen `c` share an id, which it never does if all callers of `c` are elsewhere.

**Fix.** A shard also leaves to the center a server that has tags and no scope, is not from Jaeger, and is not named by the client above it. A replay of the real captures under faults then had every count exact.

**Cost.** Each such call puts its keys on the link, even if no id is shared. That was not measured.

**What failed.** Cutting every such call lost what a first window shows of who answers at an address, and blamed a gateway's failures on the service behind it. So a call to an address is cut only if the two spans state different requests, or the shard has seen a shared id.

Later we also cut off the servers with neither tags nor a scope. That mended this bug's test, and made ordinary calls worse in five others.
A call that is joined has its client's duration dealt from a pool, so one operation's calls to a quick and a slow service got 30 to 900 ms where both had been exact. And 20 timeouts no longer counted for the service that answers at their address.

**What is left.** Those calls, and servers that have a scope or no tags. The center could tell the regions which services share ids, which has not been tried, and would not mend the windows before it.
To mend those, the client in the middle must ask with its own key, and a join must move a call that a model has already counted, on both its sides.

**Tests.** `TestZipkinsSharedIDsThroughAnotherRegionKeepTheirCallers` in `internal/center`. `TestSharedIDsThroughAnotherRegionKeepTheirCallers` is expected to fail.
