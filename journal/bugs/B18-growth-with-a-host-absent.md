# B18: growing from one voter with one new host absent stops the region

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A region's only voter was restarted with the list of three that `init` wrote, while one new host had never run. The other two waited for it, and called the first one's sound disk "empty, damaged, copied or old".

**Cause.** A disk from another list of voters is suspect, as the new list may have committed something without it.

**Fix.** That cannot be if the disk is the intact one of the only former voter, and nobody has pledged to an opening since. A majority then opens from it (`growsFrom` in `coord/step.go`).
The opening is recorded as one without the absent voter, so that voter can still show a loss. `init` says to restart the old nodes once the new ones run.

**Cost.** Until the third voter starts, the group needs both of the others. If the absent voter has been a member, windows are marked until it answers or is forgotten.

**Tests.** `TestALoneVoterWithALongerListOpensWithAMajority` and `TestOnlyAnUntouchedLoneVoterVouchesForItsNewList`, which failed before.

**Since replaced.** The voters are now [in the log](../voters-in-the-log.md), which removed this fix with its cause. The tests of that are in `change_test.go` and `list_test.go` in `internal/node/coord`.
