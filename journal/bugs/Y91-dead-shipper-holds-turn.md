# Y91: a shipper that dies in an upload holds up its region for a minute

**Status:** fixed.

**Found by** an independent test of the core under faults, run by a model.

**How it showed.** Later windows were applied 42 to 56 s after their ends, though another shipper had taken over in seconds.

**Cause.** A center node begins on a large model while it crosses, and waited a minute for the dead shipper's chunks, in the region's turn. The next shipper delivered that window through another node, and was then sent back to the first.

**Fix.** A delivery that has had no chunk for 3 s gives way to another of its region. Its chunks are kept.

**Wrong at first.** Two tests that only killed the shipper passed without the fix. The next one went to the same node, and finished the upload.

**Tests.** `TestADeadShippersUploadDoesNotHoldUpItsRegion` in `internal/link` failed before, with 45 s. `gray/dead_shipper_holds_centers_turn` in `test/cases`.
