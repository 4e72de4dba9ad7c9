# D441: one slow read had all checkpoints replayed

**Status:** fixed.

**Found by** a model's reading of the logs of [D440](D440-leaders-drown-in-checkpoints.md).

**How it showed.** A leader that was short of memory took 20 s over one read, and tried to give up the checkpoints of most of the region. Only the failure of its own write kept them.

**Cause.** Any error in reading a checkpoint was taken for its loss, even that of a reader which was being stopped. The error did not say which checkpoint, so the leader gave up all that stood in.

**Fix.** The reader deletes the one checkpoint, and the leader then has its partitions replayed like any that have none. It does so if the file is lost, if no holder has a lease after 20 s, or if a piece cannot be read for two minutes.
A format of another release still gives up all that stand in, since to find those one by one would take a replay each.

**Tests.** `TestOnlyACheckpointThatIsLostIsReplayed` in `test/sim`, in which all six were replayed before.
