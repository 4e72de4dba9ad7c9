# K7: a test of profiles failed by chance

**Status:** fixed.

**Found by** repeated runs of the tests on release c298602d.

**How it showed.** `TestTheSameProfileCountsOnceAfterItsFingerprintHadToGo` failed in 5 of 100 runs, with "this node's disk is full".

**Cause.** The test was wrong. It fills the disks, frees them, and in the same instant of simulated time sends a new profile, for which it takes only 200. An edge looks at its disk once a second.
If the disk was full at its last look, which depends on where copies were placed, it rightly tells the sender to retry.

**Fix.** Before it sends the new profile, the test waits until the edges take data, and fails if that needs over a second. The resend, which is what it is about, still goes at once.

**Tests.** That test itself.
