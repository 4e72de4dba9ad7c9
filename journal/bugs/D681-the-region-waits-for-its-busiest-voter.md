# D681: a large region waited for the voter that led etcd

**Status:** fixed.

**Found by** a run on separate machines at c4dd60a3: 83 edges of one core, at 1.5 million spans/s, restarted in turn every 3 s.

**How it showed.** Two commits took six and a half minutes, while the machines were 50 to 80% idle for most of that time. One voter had no idle time at all. It took 55 s over a slot, where others took 2 to 4, and 156 s over a replay, where others took 53.
The region's leader took 13 to 27 s to put each model together, with its memory nearly full.

**Cause.** Serving etcd to 83 nodes takes most of a small machine, and shards and merges run at a low priority. Voters still got as many partitions and slots as any edge, and a commit waits for all of those.
They were also the first holder to be asked for their own segments, so every replay waited for them at every log position. The leader likewise had a shard, whose dictionaries of 83 writers took most of its memory.

**Fix.** In a region of over 48 edges, the voters and the leader get no partitions, and the voters no slots. Writers choose voters as holders last, and shards ask them last.
A voter gives up the roles that it took while the region was small. The leader, which now has memory to spare, merges each window's largest slot.
A shard that is behind now logs how long it has waited for holders, and for which the longest.

**Cost.** The other edges have up to a seventh more partitions at 49 edges, and a thirteenth at 83.

**Tests.** `TestTheVotersAndTheLeaderOfALargeRegionGetNoWork` in `internal/edge/leader`, `TestTheVotersOfALargeRegionAreAskedLast` in `internal/edge/shard`, `TestTheLargestSlotGoesToAnOwnerWithoutShards` in `internal/edge/merge`, and `TestAVoterGivesItsRolesUpWhenItsGroupBecomesLarge` in `internal/node/coord`.
