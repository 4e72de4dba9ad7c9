# W88: across regions, calls with shared ids count for their caller's caller

**Status:** open.

**Found by** an independent test of the core, run by a model.

**How it shows.** Servers share their clients' ids, and `b` is in another region than `a` and `c`. Calls from `b` to `c` count from `a`, and again as open calls of `b`. The windows are marked.

**Cause.** The server of `c` has the parent id that the client of `a` has. A shard leaves that to the center only if it has once seen `c` share an id, which it never does if all callers of `c` are elsewhere.

**Not tried.** The center could tell the regions which services share ids. Cutting every server that may come from Zipkin would put a key for each of their calls on the link.

**Tests.** Expected to fail: `TestSharedIDsThroughAnotherRegionKeepTheirCallers` in `internal/center`.
