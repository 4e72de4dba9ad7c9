# Where data is removed, and on what proof

Several losses had one cause: a failed read, a missing record or stamp, or a timer passed for proof that a copy was not needed.
The rule now is that a copy is deleted, set aside or given up only on positive proof that its data is counted, or is sound elsewhere.

| What goes | Where | The proof |
|---|---|---|
| A surplus or suspect copy of a stored file | `Store.release` | Other holders have just read theirs from their disks ([L1](bugs/L1-read-error-deletes-only-copy.md)) |
| The copies of a deleted name | `Store.collect` | Its owner committed the deletion. A labelled copy that had passed for lost is kept |
| A staged file | `Store.collect`, `Store.Discard` | No transaction can name it any more. A labelled file from an earlier run waits for its owner |
| A segment's copy | `Keeper.question` | etcd no longer lists it, and the order comes from the holder's own term. If the record may have been lost, the segment was read to that copy's length ([L3](bugs/L3-old-voter-loses-others-spans.md)) |
| The copy of a lost segment | `Keeper.question` | Its record says that this much was read ([A25](bugs/A25-node-returns-after-declare-lost.md)) |
| A folder without a stamp, renamed | `dataFolders.vet` | etcd lists none of its files ([L2](bugs/L2-mended-folder-set-aside.md)) |
| A node | `forget` | Other members hold all its files, or the operator accepts the loss ([L4](bugs/L4-forget-after-unfinished-drain.md)) |
| History | The center's limits | Its age or the disks' room. Only nodes that an operator gave up count as gone ([D39](bugs/D39-small-center-of-three.md)) |
| A file of the recall ring | `Ring.reopen` | It is the oldest, or damaged, or failed five reads. No count depends on it |

Two renamings still lack proof, and keep the data on the disk for the operator. One is of a segment that is older than the fingerprints, to `segments.kept`.
The other is of a folder whose stamp was deleted while its node was down, if etcd has lost its data too.
