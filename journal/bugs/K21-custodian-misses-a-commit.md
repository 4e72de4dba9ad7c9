# K21: the simulation's custodian missed a commit, and failed sound runs

**Status:** fixed. The check was wrong, and the system was right.

**Found by** a full run on 1672ed94. `TestLossPastTheCopiesIsNeverShownAsComplete/seed=41` in `test/sim` then failed 28 of 90 runs by itself.

**How it shows.** The custodian says that an edge "has removed the last copy of aside/…". Such a file holds records that could not be checked for duplicates yet.

**Cause.** The custodian lets such a file go once a commit of the shards has taken it off the region's list, and it recognised that commit by a change of `State.Sealed`.
After the crash in this test, one cut seals two windows. The first commit adds the file, and the second counts it and takes it off. Both have the same `Sealed`.

**Did the second commit count the records?** The test could not say, since it destroys data on purpose and so allows those windows to be short.
[A patch](K21.counting.patch) gives every span an operation of its own, decodes each file that the custodian objects to, and asks the center for those spans at the end.
Of 40 runs, 13 failed. They had removed 14 files with 20 spans, and the center counted each of the 20 exactly once.

**Fix.** `shardsCommitted` in `custodian_test.go` also accepts a commit with the same seal, if it moves `Next` and is not one of the empty commits of a long outage.
The test's seeds, workload, timing and limits are unchanged. It then passed 40 of 40 runs.

| Other rule | Why not |
|---|---|
| Any change of `Next` | It is weaker. The leader commits a long outage without the shards, and a bug that dropped the list there would pass |
| A record of what was consumed, in the same transaction | This was our first guess. But a commit writes that record only if its bytes may be read again |
| Require each span of a removed file in the final counts | A file that is rightly declared lost also leaves the list, so it would fail sound runs. The counts are also by operation, where other spans can stand in for a lost one |

**Tests.** `TestOnlyACommitOfTheShardsMayTakeRecordsThatWereSetAside` in `test/sim` has each kind of write.
