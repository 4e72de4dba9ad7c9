# D1150: a voter that has lost etcd's port stays ready, so the disruption budget lets a second voter go

**Status:** open. No fix has been tried.

**Found by** a model that read the code for faults of design, on 0ab53f81.

**Runs.** `thresholds/voter_without_raft_stays_ready`, 2 of 2 runs. The control passes.

**How it showed.** It is an outage, and takes one fault. With port 7402 of one edge cut, all three pass `/readyz`. After another is stopped, the region takes nothing.
`operating.md` says that the next machine may then go. Y8 told only `status`, and `custody.Ready` never asks whether the node votes.

**Tests.** `thresholds/voter_without_raft_stays_ready` is expected to fail.
