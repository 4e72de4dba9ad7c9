# X530: a cut link resolved an alert whose trouble showed only in the sum of the regions

**Status:** fixed. No release had it.

**Found by** reading, in an independent test of alerting that a model ran, and then reproduced.

**How it showed.** An alert with `region="all"` was resolved ten windows after a region fell silent, though the trouble may have gone on there.

**Cause.** The sender waited only for the regions that an incident names, and such a one names none.

**Fix.** It waits for every region that has delivered since the trouble began.

**Tests.** `TestACutLinkDoesNotResolveAnAlertOfAllRegions` in `internal/center/notify/alerts`.
