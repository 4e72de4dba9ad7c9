# D701: one death cost a small region an uneven replay, and then a whole one

**Status:** fixed.

**Found by** a model, in a run on separate VMs.

**How it showed.** Two of four edges replayed for 38 s while the others waited. The region then stayed behind.

**Cause.** Only two edges replayed for each that died. That left the shares uneven, so two commits later the leader started all shards again.

**Fix.** In a region of up to eight edges all share the replay. If four or more do, they keep it until the edge returns or is removed. [The journal](../a-death-at-full-load.md) has the runs.

**Tests.** `TestInASmallRegionAllShareAReplayAndKeepIt` in `edge/leader`, and `go run ./bench death`.
