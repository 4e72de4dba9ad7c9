# B12: forgotten voters that come back form a second group

**Status:** fixed. For a region it was a regression: 2416ff7 kept them out.

**Found by** an independent test of the fixes to voters, run by a model.

**How it showed.** Voters 2 and 3 died, the voters were changed and both were forgotten. Their machines came back unchanged, became ready and acknowledged spans. About 60% of every later window was lost, marked as a restore (3 runs of 3). At a center, regions delivered to the second group (4 of 6).

**Cause.** A voter with another list counted as absent, even if it served a later opening. Two sound voters then opened without it.

**Fix.** One rule for B12 and B13: a voter neither opens nor runs the group while it hears a rival, a voter with another list, that has a better claim (`coord/rival.go`). The disk records the opening that began its list, and the later list wins, unless `stop-waiting` has given it up since. The voter that yields becomes suspect, so it still waits when the rival restarts. Old voters also no longer make a rebuilt lone voter grow, which replaced its data with theirs.

**What cannot be known.** Former voters that return while every voter on their list that stayed is down cannot tell that from a power cut. They open, marked, and give way within seconds of hearing a rival. What they took meanwhile is lost (B16).

**What was dropped.** Comparing openings fails, as the second group's is the later one. Comparing epochs fails, as a lone voter's restored backup begins a later one.

**Tests.** `TestFormerVotersThatReturnStayOut`, `TestFormerVotersThatOpenedUnseenGiveWay` and `TestOldVotersLeaveARebuiltGroupAlone` in `internal/node/coord`. The model in `test/models` has no change of voters.

**Since replaced.** The voters are now [in the log](../voters-in-the-log.md), which removed this fix with its cause. The tests of that are in `change_test.go` and `list_test.go` in `internal/node/coord`.
