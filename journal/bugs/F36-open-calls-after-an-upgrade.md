# F36: a few calls counted twice after an upgrade from 2416ff7

**Status:** fixed.

**Found by** an independent check, run by a model, that upgraded a center under a load with late spans.

**How it showed.** In the last windows that the old center had stored, `calls` was about 0.1% too high, with no mark. `count` was right.

**Cause.** A client near the top of a fragment may be part of a call above it. So its open call is withdrawn through the fragment's own list of such spans, and not through its anchor.
The lists that 2416ff7 stored have no such spans. A callee that was joined after the upgrade therefore left the call open.

**Fix.** In a model before version 4, the anchor says that the call is open too. Where the list does have the span, both name the same call, which is withdrawn once.

**Tests.** `TestALateClientOfAnOldModelIsAnOpenCall` in `internal/model`. On real processes, with 125,000 spans, the upgrade gave 6 calls too many without the fix and none with it, in one run each.
