# D100: a segment could be deleted while it was being recovered

**Status:** fixed.

**Found by** 20 copies of `TestRegionThatLosesAllItsEtcdDataCountsItsSegments` on an overloaded machine. In two of them, a window lacked a quarter or a half of its spans.

**How it showed.** A region lost its etcd data, and the leader logged that it was reading a segment again. That segment's spans were never counted, and its files were gone from every disk.

**Cause.** The leader deletes a copy if it has read that segment and etcd no longer lists it. It noted a segment as read as soon as it had registered it again.
A list that etcd had made just before could still be on its way, and so the segment passed for one that had been read and dropped.

**Fix.** A segment is noted only when a list has it. The early note was meant to keep a damaged tail from being tried for ever, but closing a segment verifies its copies, and that corrects their lengths.

**Wrong guesses.** The missing spans were the oldest uncommitted ones, so the first suspects were the center's rule for early spans, and a short copy. The shares gave it away: they were those of one and of two writers, less what the senders had resent.

**Tests.** `TestSegmentsAreRecoveredThroughASlowEtcd` in `test/sim` fails without the fix. The simulated etcd used to answer reads at once, so no simulation could have found this.
