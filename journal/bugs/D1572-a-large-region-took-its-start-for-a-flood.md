# D1572: a large region took its first seconds for a flood

**Status:** fixed.

**Found by** [the ninth run on separate machines](../where-the-time-goes.md#the-ninth-run-at-4eb344d4).

**How it showed.** 83 edges only counted their traces from the sixteenth second of the load, when one of them reported a backlog of 33 s.

**Cause.** That run's estimates were not kept, so this is from the pace's model. Until it has fitted some traces, an edge guesses that fitting costs five times what reading did, and it fits nothing for the first 10 s.
A shard with a 64th of the spans reads all definitions, which are most of its reading and say nothing of fitting. So most edges expected to need over three cores, and a backlog is the unread log at that cost.

**Fix.** Under a tenth of the partitions, the guess falls in proportion to an edge's share.

**Tests.** `TestTheFirstSecondsOfALargeRegionAreNoFlood` in `internal/edge/pace`. Without the fix, an edge expects to need 3.7 cores.
