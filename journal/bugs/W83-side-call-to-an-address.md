# W83: a call vanishes if its side call goes to an address

**Status:** fixed.

**Found by** an independent test of the clients, run by a model.

**How it showed.** Calls of 900 ms each fetched a token from `localhost` in 4 ms. 100 with 10 failures showed as 10 with 10.

**Cause.** Any address was taken for another name of any host, as under a load balancer's span.

**Fix.** Such a request is a side call if it ends in the first quarter of the outer one. A join tells that from durations and stamps. A balancer's span that long outlasts its request still counts once if its service answers or the paths agree, and otherwise twice.

**Tests.** "a token from a local agent" and "a balancer that reads a long response" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
