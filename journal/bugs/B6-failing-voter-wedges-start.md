# B6: a voter that could not run etcd kept the others from starting

**Status:** fixed.

**Found by** an independent test of disk faults, run by a model.

**How it showed.** It opened the group, died, and was back within 2 s, for ever. `stop-waiting` reported success and changed nothing.

**Cause.** Its log ranked first from its first try on, and each new pledge began the wait of the others again.

**Fix.** A voter notes on its disk that it has begun an opening. If that is still there when it is next held, it counts as absent for 15 s. It tries its raft port before it answers anybody, and the check at the start reads leases and versions too.

**Cost.** If the others cannot start without it, a kill in the middle of an opening costs 15 s.

**Tests.** `TestAVoterWhoseOpeningFailsGivesWay` in `internal/node/coord`.
