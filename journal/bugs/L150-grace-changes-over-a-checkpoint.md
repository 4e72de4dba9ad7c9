# L150: a change of grace lost acknowledged spans

**Status:** fixed.

**Found by** an independent test of the core, run by a model.

**How it showed.** An operator raised `grace` from 20 s to 40 s, and restarted five edges one at a time as the manual says. 84 of 33,969 spans were never counted, in two windows with no mark.

**Cause.** A restart between a seal and its commit makes the shards store checkpoints. Those had read up to the old seal. The next leader had the new grace, and recorded that the commit had dealt with everything up to the new seal.
The replay then passed over spans that nobody had read. A running shard that has yet to hear of the new grace does the same, and the simulation showed a loss there when the grace was lowered.

**Fix.** Each tenure's work says at what time it was sealed, from a checkpoint or from a live node, and the leader takes only work with its own seal. Other checkpoints are replayed, and a node that keeps answering with another seal is replaced.
Checkpoints of earlier releases name no seal, so they are all replayed, and the special case for those of 732badbd is gone.

**Cost.** A change of grace or an upgrade can cost one more replay.

**What went wrong first.** Our first test had the oracle go by the longer grace, and so took spans that were rightly late for lost.

**Tests.** `TestAChangeOfGraceLosesNothing` in `test/sim` failed before, for a checkpoint and for running nodes. The tester's script then counted 15,437 of 15,437.
