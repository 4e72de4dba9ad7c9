# G13: a region that never delivered was pending only in the open window

**Status:** fixed.

**Found by** a second independent test of the clients and connectors, run by a model.

**How it showed.** The documented alert on gaps had no series when it was asked with a delay, and `windows` listed nothing for a past range.

**Cause.** The list of such a region's windows began at the open one, whatever the range.

**Fix.** It begins with the range, up to 20,000 windows back.

**Cost.** None measured.

**Tests.** `TestARegionThatNeverDeliveredIsPendingThroughout` in `internal/center/ledger`.
