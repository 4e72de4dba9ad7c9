# W32: a late caller's latency can be that of another callee

**Status:** open.

**Found by** the test that was written for [W7](W7-latency-of-another-callee.md).

**How it shows.** One operation calls a service and an outside host. If its client spans come after their servers in the same region, the service's edge gets some of the host's durations, with no flag.

**Cause.** An anchor that a fragment waits for is in the model and not in the reserve, and a model's links have no durations. Nor has the anchor of an attempt's internal span. The first needs a new version of the model.

**Tests.** Expected to fail: "an outside host beside a service" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`, cut by process.
