# W66: an edge has a call too many when spans are lost

**Status:** fixed. Where the spans cannot tell, the answer is marked.

**Found by** `TestOneDamagedNode`, in the one whole run that followed the fixes of V3 and W65.

**How it shows.** One of 1,083 edges had 34 calls in a window where at most 33 were sent, with no mark. The load leaves out 0.5% of its spans.

**Cause.** A server whose client was lost is paired with another call's client whose server was lost, since that looks like the proxy of [V3](V3-silent-proxy-doubles-calls.md).
A shard ruled that out only for paths that it had itself seen answered directly.

**Fix.** A server that began over 100 ms outside its client's time is not paired if another span of that request can have called it. Any other pair counts only if three traces have one, in the region's model or lately in one shard, and one more for each 50 direct calls of the path.

**What cannot be known.** The first two calls through a silent proxy make exactly the spans of two losses. They count at both ends, and the answer says so.

**What failed.** We first believed a single pair on a path with no direct call, and two on any. `TestOneDamagedNode` then had an edge with 3 calls for 2, and `TestMixedFaults` one with 14 for 12.

**Tests.** "a lost server, and another call's lost client" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`, and the tests of `lost_pair_test.go` there.
