# Q73: a cut of every region read as calm

**Status:** fixed.

**Found by** an on-call trial of the UI, run by a model.

**How it showed.** With every link cut, the pages said "No clear change". With one cut, they did so for the first two minutes.

**Cause.** A region was unknown only if another had delivered two windows more.

**Fix.** A region that lacks a part of the range is also unknown if its link has been silent for 20 s, or if its windows are overdue by the center's clock.

**Tests.** `TestADrawnIncidentHasItsCauseAndItsStart` and `TestRegionsThatAreAllOverdueAreUnknown` in `internal/center/analysis` failed before.
