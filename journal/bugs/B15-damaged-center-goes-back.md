# B15: a center whose files are damaged while it runs can go back on its answers

**Status:** fixed. 2416ff7 has it too.

**Found by** `TestEveryFileOfARunningNodeDamaged`, in one full run of the tests of two.

**How it showed.** During the damage, one center gave 3,173 spans for a window that another had given with 3,188, unmarked. Some answers left out an applied window and showed no gap. The audit reported nothing against the final answers.

**Cause.** Each voter decides a transaction's conditions from its own database, and our checksum does not cover a record's revision. With a flip there, one voter refuses what the others commit, or commits what they refuse, and tells its clients so. In the failed run another center then found a stored window that had no record. A watch that resumes also skips records whose key is damaged. The test never failed again in 42 runs, so the cause was shown by flipping the revision of a region's head record in each running center in turn: 55 answers went back, 315 with 2416ff7, and none with the fix.

**Fix.** A running etcd reads its keys from a checked copy in memory (`coord/records.go`), and the file only serves the next start. The copy is put in from the goroutine that applies the log, which etcd offers no hook into but a log message.

**What was dropped.** The first guess, old pages, was wrong. Checking outcomes in the client misses the transactions that went through another voter. Putting the copy in from another goroutine can deadlock with a write.

**Cost.** A voter's heap grows by the size of its database's records. A start with 100,000 names took 1.9 s on a busy machine, where 1.5 s was measured before.

**Tests.** `TestDamageToARunningVotersFileChangesNoAnswer` and `TestAVoterThatCopiedItsDatabaseDecidesAsTheOthersDo` in `internal/node/coord`. They also fail if a new etcd changes that message.
