# L93: some data stays uncounted after a loss of etcd's data

**Status:** open. Its first half is what the fix of A7+ left.

**Found by** an independent test of the fixes to recoveries, run by a model.

**How it shows.** A recovered segment is kept and not counted if neither a receipt nor fingerprints speak for it, or if every copy of its first frame is damaged. That was found by reading.
And when a region lost its etcd data just after an upgrade from 732badbd, two or three spooled windows were lost. All these windows are marked.

**Likely cause.** Only the center could tell whether such a segment was counted, and the region does not ask it. Release 732badbd probably kept very small models in etcd alone.

**Tests.** `TestARecoveredSegmentWithADamagedStartCountsItsSoundFrames` in `test/sim` is expected to fail, and passes without the damage.
The other two cases have no test. `TestAnOldSegmentThatNoReceiptKnowsCounts` was written for the first, and shows a part of L30 instead.
