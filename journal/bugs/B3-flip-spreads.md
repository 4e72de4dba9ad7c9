# B3: one flipped bit was copied to all voters

**Status:** fixed.

**Found by** an independent test of disk faults, run by a model.

**How it showed.** A restarted voter copied the leader's damaged value, and the two outvoted the sound one. A flip in a page's count dropped a window's record on all three, and one in a lease left a region without a leader for good.

**Cause.** A joining voter took the database unchecked. The check at the start saw only keys and values, and not a missing record, a lease or a tombstone.

**Fix.** Each voter keeps a digest of all keys from the changes that it applies, and stores it in its database, so one file shows whether it is whole. It is checked at the start, every 2 minutes, by the leader before it admits a voter, and by that voter before it drops its own log. Leases, members and the index of the last entry are checked too. Voters compare these digests in place of etcd's hashes.

**Cost.** A map of all keys in each voter, one small write with each change, and a read of the whole database at each check. Data of earlier releases has no digest until it has run once.

**What went wrong.** Comparing stopped voters' databases needs a majority, which a start by two lacks. A digest in the state file would not match a backup of a running node. The first check called etcd's empty storage version damage; the tests passed, and only their log showed it. A new test also showed an older fault: a joining voter whose leader had gone kept the group from starting for a minute, as a learner never forgets its leader. It now asks the voters.

**Tests.** `TestALeadersDamageIsNotCopied`, `TestALeaderWithADamagedPageAdmitsNobody`, `TestAVoterThatLacksARecordDoesNotOpenTheGroup` and `TestADatabaseThatClaimsMoreThanItAppliedIsDamaged` in `internal/node/coord`.
