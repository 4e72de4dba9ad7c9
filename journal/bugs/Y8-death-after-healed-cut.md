# Y8: after a cut has healed, one death takes the region down

**Status:** fixed.

**Found by** an independent test of a record of requests and answers, run by a model.

**How it shows.** 20 s after the cut, the two edges that were left elected no leader, and refused all data for 10 to 30 s.

**Cause.** Writes to a raft stream that is cut go on succeeding, so etcd kept the stream. After the cut, TCP waited about as long again before it resent anything. `status` counted spare voters by their leases.

**Fix.** A voter sends on the streams that it has accepted, and those now fail once data is unacknowledged for 5 s. Raft then uses new connections. A voter whose etcd has no leader counts as no spare in `status`, and is `leaderless` in the heartbeat.

**Cost.** Streams are made anew after a cut of over 5 s. Only Linux has the limit.

**Tests.** `TestARaftStreamThatIsCutFails` and `TestAVoterThatRaftCannotReachShowsAsLeaderless` in `internal/node/coord`, and `TestAStrandedVoterIsNoSpare` in `internal/tools/status`. Also `record/death_after_healed_cut` in `test/cases`.
