# W30: behind a silent proxy, a call whose ends are fitted apart counts twice

**Status:** open.

**Found by** the test that was written for [V3](V3-silent-proxy-doubles-calls.md).

**How it shows.** A proxy makes a span id and sends no span. The client and the server are in different regions, or a shard fits one before the other comes. The call counts from its client, and again from `(caller not seen)`, with no mark.

**Fixed so far.** A few direct calls made all proxied ones of that path count twice: 2,828 for 1,428. The shard now proposes such pairs as doubted, and the center takes them if four traces of a model have one, and one more for each 50 direct calls of the path.
The first version asked for two pairs, and `TestTheMixOfSeed51877` then had an edge with two calls too many. So the center now counts traces, and doubts a pair if any shard saw its path answered directly.

**Cause.** Only a shard that has both spans can pair them. The center finds ends by the key of a span, and the server has only the proxy's.

**Not built.** A second key, of the trace and the callee's name, for each unanswered client and each server without a parent. Every call between regions would pay for it on the link.

**Tests.** Expected to fail: "a silent proxy" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`, when it is cut.
