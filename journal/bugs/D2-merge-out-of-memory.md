# D2: one service ran every edge out of memory in the merge

**Status:** fixed.

**Found by** independent tests of the model under stress and of the clients, run by models.

**How it showed.** A minute of spans with ids in their attribute keys, or of trees whose shapes seldom repeat, killed each owner of the slot in turn. The region never committed again.

**Cause.** Shards bounded the bytes of their logs, and an owner reckoned a slot at twice its chunks. A distinct key takes it about 2 kB, and a call path 500 bytes. Every shard could send its whole log to one slot, coarsening came only after everything was built, and the plain fallback needed a panic.

**Fix.** Each part is charged what it costs the owner, as it is read or built (docs/internals/model.md, "The merge"). Keys and values are interned on first use, so the service that uses them pays. A group that passes its bound is built again with fewer shapes. Shards divide a slot's bytes by their shares, and send further trees to other slots. A flood of names or rows, which gives each shard others, is folded as it is read: 1.1 million names on 8 shards took an owner 840 MiB, and now 500. The plan bounds the model's paths. As a last resort, a slot that ends or outlasts two owners, or a window that ends two leaders, gets a quarter of those bounds for each further strike, and at last is plain. Leaders count their strikes in etcd, since the leader may be the one that dies.

**Cost.** A reference minute on 8 shards gains no flag: its largest slot takes 225 MiB of the 614 that one service's spans may, and it has 1.4 million paths of 6.3. Nor does it on 64 shards with half the memory. A new leader makes one more read and two writes in etcd. The time of a merge was not measured.

**Considered, or wrong at first.** A cap on keys at each shard does not bound their sum over shards, and dividing it among them would flag values that all shards share. A floor of 64 MiB flagged 14,000 keys on a small node, which an existing test keeps, so it is 128. The flat table's pairs of caller and callee are still bounded only by the spans in a slot.

**Tests.** `TestAServiceThatCostsItsOwnerTooMuchGivesWayAlone`, `TestAFloodOverManyShardsIsFoldedAsItIsMerged`, `TestAShardSendsNoSlotMoreThanItsShare`, `TestTheServiceWithTheMostPathsGivesWayToTheirBound`, and `strikes_test.go` in internal/edge/merge.
