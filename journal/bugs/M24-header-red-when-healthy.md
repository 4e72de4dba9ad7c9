# M24: the UI's header turns red for a healthy region

**Status:** fixed.

**Found by** a model's reading of the documents.

**How it shows.** At full load, data reaches an age of 114 s in each minute.

**Cause.** The header turned red at a window plus 50 s, which left a model less time on the link than its budget allows.

**Fix.** It allows 75 s: the grace, and a whole minute for the seal, the link and the center.

**Cost.** A region that is heard but delivers nothing turns red 25 s later.

**Tests.** `TestTheHeaderIsRedOnlyForARegionThatIsLate` in `test`.
