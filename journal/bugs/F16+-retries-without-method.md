# F16+: retries without a method or a status count as one call

**Status:** fixed.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it showed.** 60 tries of which 40 failed showed as 20 calls with no failure, and no mark.

**Cause.** Only an HTTP method or a status code made a client a request, and any other was taken for the set-up of a connection.

**Fix.** A shard marks a client that has `rpc.method` as a request.

**Tests.** `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`; `remainders/retries_without_method` in `test/cases`.
