# A6: one failed read of etcd's log made a group start empty

**Status:** fixed.

**Found by** an independent test of disk faults, run by a model.

**How it showed.** A second of EIO at a restart lost 9,840 of a window's 9,920 acknowledged spans.

**Cause.** Any error of the check at the start counted as damage, and it was never repeated. etcd also reports an unreadable directory as an absent one.

**Fix.** A finding counts only if it repeats after every byte could be read. A voter that cannot read counts as absent, copies a leader if there is one, and otherwise tries again.

**Cost.** A lone voter with a lasting bad sector now waits for `stop-waiting`, where it started empty.

**Tests.** `TestAFailedReadIsNoDamage` in `internal/node/coord`.
