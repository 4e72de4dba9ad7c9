# D41: the lane's traffic hid a shipper whose windows did not move

**Status:** fixed.

**Found by** a model's reading of the code, in an independent test of the core under faults.

**How it showed.** Only in simulation: a shipper that could not read its spool kept the role for as long as it sent real traces.

**Cause.** Every chunk counted as a window's progress.

**Fix.** Only a delivery's chunks do. It costs nothing.

**Test.** `TestTheLaneDoesNotHideAShipperWhoseWindowsDoNotMove` in `internal/link`.
