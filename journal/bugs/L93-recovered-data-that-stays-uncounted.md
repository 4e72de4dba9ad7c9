# L93: some data stays uncounted after a loss of etcd's data

**Status:** open. It is what the fix of A7+ left. The small models of 732badbd, which were reported with it, are [L100](L100-small-models-of-732badbd.md).

**Found by** an independent test of the fixes to recoveries, run by a model.

**How it shows.** A recovered segment is kept and not counted if neither a receipt nor fingerprints speak for it, or if every copy of its first frame is damaged. That was found by reading. Its windows are marked.

**Likely cause.** Only the center could tell whether such a segment was counted, and the region does not ask it. To read it regardless would count twice the stale copies of any node that returns late, as the region has by then told the center that it remembers those models.

**Tests.** `TestARecoveredSegmentWithADamagedStartCountsItsSoundFrames` in `test/sim` is expected to fail, and passes without the damage.
The other case has no test. `TestAnOldSegmentThatNoReceiptKnowsCounts` was written for it, and shows a part of L30 instead.
