# W120: a call vanishes if its host begins with a service's name

**Status:** fixed.

**Found by** an independent test of the graph's fixes, run by a model.

**How it shows.** A page makes two requests of the service `api`, and one calls `api.stripe.com`. That edge and its failures vanished, and so did one of the requests, with no mark. c298602d was right.

**Cause.** The fix of W84 paired a server that lacks its parent with a client to its service's name in any domain.

**Fix.** Such a name never means the caller's own service, or a request with another method or path. A domain of several labels also needs the same path, or a server that takes most of its client's time.
A proxy at such a name that rewrites whole paths counts twice again, as in c298602d; see W30.

**Tests.** "an outside host with the caller's name" and the two after it, in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
