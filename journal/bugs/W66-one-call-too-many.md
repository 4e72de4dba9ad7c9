# W66: an edge has a call too many when spans are lost

**Status:** partly fixed. It is left for a call that a shard has not seen in ten windows, if the other server began within 100 ms of the time of its client.

**Found by** `TestOneDamagedNode`, in the one whole run that followed the fixes of V3 and W65.

**How it shows.** One of 1,083 edges had 34 calls in a window where at most 33 were sent, with no mark. The load leaves out 0.5% of its spans.

**Cause.** A server whose client was lost is paired with another call's client whose server was lost, since that looks like the proxy of [V3](V3-silent-proxy-doubles-calls.md).
A shard now rules that out for callers and addresses that it has lately seen answered directly. It still happens for a call that the shard has not seen in ten windows, or since its start.

**Fix.** A server that began over 100 ms outside its client's time is not paired if another span of that request can have called it. Any other pair on a path that is answered directly counts only if it recurs in the region's model.

**What cannot be known.** One rare call through a silent proxy makes exactly the spans of what is left. Only a mark on every such call would cover it.

**Tests.** "a lost server, and another call's lost client" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`, and `TestTwoLostSpansAreNotTakenForAProxyWhereCallsGoDirectly`. `TestTwoLostSpansOfARareCallAreNotTakenForAProxy` is expected to fail.
