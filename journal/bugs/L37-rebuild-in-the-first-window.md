# L37: a rebuild within a region's first window is not noticed

**Status:** fixed. It is what the fix of A26 left.

**Found by** a model's reading of that fix.

**How it showed.** What the region had acknowledged was gone with its disks, and the window was not marked.

**Cause.** The center learned of such a rebuild from the open window that heartbeats name, which is then the same before and after.

**Fix.** A heartbeat also names the epoch of the region's etcd. If that changes before the first delivery, the center records a rebuild.

**Tests.** `TestARegionThatIsRebuiltWithinItsFirstWindowShowsTheLoss` in `test/sim`.
