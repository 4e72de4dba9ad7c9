# D72: the recall ring left too little room on a disk that others have mostly filled

**Status:** fixed.

**Found by** a run on separate machines, whose file systems had 252 GB, of which 24 were free.

**How it showed.** Edges refused requests with `this node's disk is full`, while their rings held 11 GB. Nothing was lost.

**Cause.** The ring's share is a tenth of the whole disk, and intake counted none of it as free. The ring shrank to keep 3 GiB free.
But intake also wants room for the coming commits, which passes that at a high rate. The region's steady rate, which goes by the room for fingerprints, was too low for the same reason.

**Fix.** Intake counts all of the ring as free, and the ring also keeps free what the coming commits will write. The first alone would let a commit fill the disk faster than the ring shrinks, which is once a second.
The second alone would leave the steady rate too low. The cost is a shorter ring on such a disk.

**Tests.** `TestTheRingGivesWayToNewDataOnASharedDisk` in `test/sim`.
