# R2: a file whose holder was only away was reported as lost

**Status:** fixed.

**Found by** a model's review of the design, which came with a test of the store's part.

**How it showed.** A center has lost its etcd data, and applies its stored windows again. One window has only its model left, and the nodes that hold it
go away between the listing of the files and the read. The store said "every copy of the file is lost", and the ledger recorded the window as lost, although the model came back with the node.

**Cause.** The store has a quick read, which asks only the holders that are live. With none live, "every node that was asked denies the file" was true of zero nodes.
`ReadAt` hid that by asking again in full, but `ReadOrphan` passed it on.

**Fix.** `ReadOrphan` asks in full, as `ReadAt` does: every holder, live or not, and then the other live nodes. The quick read can no longer return `ErrLost`, so no later caller can make this mistake.

**The other callers.** Every place that reads from the store was checked, by reading. Those that give data up (the ledger's repair, the shipper, reserves, fingerprints and records that were set aside)
do so only on `ErrLost`, `ErrNotFound` or a bad checksum, and get those only from the full read. The rest fail or try again.
One more mistake of this kind was in the listing, and not in the read: a recovery waits 30 s for nodes that are away, and then records what it has not found as lost.
It cannot wait for ever, so such files are now used when they turn up ([A7](A7-intact-segments-unread.md)).

**Considered.** The review proposed to return `ErrAway` whenever a listed holder was not asked. That alone would wait for ever for a holder that has left the group.

**Cost.** One read of etcd for each model that is applied again without its sums.

**Tests.** `TestAnOrphanWhoseHolderIsAwayIsNotLost` in `internal/node/store`.
