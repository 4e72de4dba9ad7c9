# B4: the documented change of voters lost acknowledged spans

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** From the voters 1, 2, 3 to 1, 4, 5, only 4,080 of 5,750 spans showed. When none was lost, a day was marked for good.

**Cause.** Only the new voters were asked for their logs, and the opening was judged by their disks, most of which were empty.

**Fix.** A former voter offers its log while it waits to join. The rules of an opening are applied to the former voters too, and the opener fetches the best log. Without a sound majority of them it waits. An exception for the voter that saw the others stop caused B14.

**Cost.** Shrinking to a voter that did not stop last now waits until another former voter starts, or for `stop-waiting`. What only the other disks have cannot be had otherwise.

**Tests.** `TestNewVotersTakeTheLogOfAFormerOne`, `TestAVoterThatWasLeftBehindWaitsForTheFormerOnes` and `TestTheOperatorCanGiveUpTheFormerVoters` in `internal/node/coord`. The model in `test/models` has no change of voters.

**See also** B14: an old log opens a changed group.

**Since replaced.** The voters are now [in the log](../voters-in-the-log.md), which removed this fix with its cause. The tests of that are in `change_test.go` and `list_test.go` in `internal/node/coord`.
