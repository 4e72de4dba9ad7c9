# H2: regenerated traces mix tenants and pods

**Status:** fixed.

**Found by** a model's reading of this journal ([agreement](../agreement.md)).

**How it showed.** In a window of over 65,536 spans, 37% of spans had their parent's tenant and 65% its pod. The truth is 100%, and the first release had 91%.

**Cause.** Values are counted by row, and only the edge knew which of them came in one trace.

**Fix.** Each tree keeps its [traits](../traits.md), and the center matches them with the rows' cards. Both figures are now 99%. That entry has the designs that were turned down, and the costs, which are large.

**What is left.** Models of earlier releases regenerate as they did. So do trees whose traits found no room on the link, with no flag.

**Tests.** `TestTheSpansOfATraceAgreeInABusyWindow` and `TestATraceHasOneTenant` in `internal/model/values` fail on a model without traits. `TestTraitsTakeOnlyTheRoomThatIsLeft` is in `internal/model`.
