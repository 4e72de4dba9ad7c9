# B14: an old log opens a changed group

**Status:** fixed. It is B4 by another trigger, and 2416ff7 has it too.

**Found by** an independent test of the fixes to voters, run by a model.

**How it showed.** Voter 1 crashed last, and the others restarted and carried on. It was then made the only voter, and the nodes were started 10 s apart. 650 and 1,030 acknowledged spans were lost, marked, though the other disks were intact.

**Cause.** A voter that had seen the others stop took that for proof that nothing came later.

**Fix.** That shortcut is gone. A changed group waits for a sound majority of its former voters, or for `stop-waiting`.

**Cost.** Shrinking a group always needs a second former voter to be started once.

**Tests.** `TestAVoterThatStoppedLastStillWaitsForTheFormerOnes` in `internal/node/coord`, and the script `voters/shrink_to_one` in `test/cases`.

**Since replaced.** The voters are now [in the log](../voters-in-the-log.md), which removed this fix with its cause. The tests of that are in `change_test.go` and `list_test.go` in `internal/node/coord`.
