# D1513: after a replay, an edge reported no lag for the rest of a flood

**Status:** partly fixed: a replay that begins with a longer lag still hides it.

**Found by** a model, in the logs of a flood of three edges.

**How it showed.** Partitions were evened out at a commit, four seconds before the flood began. For the next three minutes the two edges that had got new ones reported a lag of 0 s, with backlogs of up to 62 s. Only the third edge's lag could cut the limit.

**Cause.** A lag that a replay made is not reported, since to refuse data would not shorten it. A replay lasted until the shard had caught up. But a region that refuses steers every shard to a backlog of 25 s, so it never did.

**Fix.** While spans are slim, a replay also ends once its lag is under 35 s. From there on a lag cuts the limit, so the change itself cuts nothing.

**What is left.** A model-run tester killed one of three edges at a lag of 78 s, in a flood of 50 times the steady load. The others reported no lag to the end, and doubled their intake. Data was over four minutes old, with this fix and without it, in one run each.

**Tests.** None shows what is left. `TestAReplayDoesNotExcuseALagForTheRestOfAFlood` in `internal/edge/pace`. The flood of three edges was not run again.
