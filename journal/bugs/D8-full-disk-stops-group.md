# D8: one full disk stopped a group

**Status:** fixed.

**Found by** an independent test of disk faults, run by a model.

**How it showed.** A region with two sound edges took nothing for as long as the disk was full. A single center failed every query from etcd's next snapshot on.

**Cause.** After a failed write etcd applies nothing more, while raft's heartbeats go on, so nobody was elected. The reserve that a voter frees goes to whoever fills the disk.

**Fix.** A leader of etcd that has applied nothing for 3 s hands over the lead. A lone voter whose reserve is gone refuses writes, so that no snapshot comes due.

**Cost.** A lone voter asks for the free space at each transaction.

**Tests.** `TestALeaderThatAppliesNothingHandsOver` and `TestALoneVoterOnAFullDiskGoesOnAnswering` in `internal/node/coord`.
