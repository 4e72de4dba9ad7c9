# L37: a rebuild within a region's first window is not noticed

**Status:** open. It is what the fix of A26 left.

**Found by** a model's reading of that fix.

**How it shows.** What the region had acknowledged is gone with its disks, and the window is not marked.

**Cause.** The center learns of such a rebuild from the open window that heartbeats name, which is then the same before and after.

**Tests.** None. It has not been reproduced.
