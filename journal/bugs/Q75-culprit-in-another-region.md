# Q75: the overview missed a culprit in another region

**Status:** fixed.

**Found by** an on-call trial of the UI, run by a model.

**How it showed.** A service failed, died or hung in one region. Its callers in another were listed first, with no cause.

**Cause.** One change could explain another only if the two shared a region.

**Fix.** It can also do so if the usual calls lead from the one's regions to the other's. That takes one minute of every region's calls, which is read only if the culprit's own region does not explain the change.

**Tests.** `TestADrawnIncidentHasItsCauseAndItsStart` in `internal/center/analysis` failed before.
