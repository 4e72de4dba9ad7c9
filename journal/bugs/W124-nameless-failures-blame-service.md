# W124: failed calls with no peer count for a healthy service

**Status:** fixed.

**Found by** an independent test of the graph's fixes, run by a model.

**How it shows.** Client spans named `fetch` state no peer. Some reach `bank`, and others a host that sends no spans. The latter's failures counted for `bank`, marked as a guess. c298602d was right.

**Cause.** Failed calls came to go by the name of any operation, but only peers were checked for the signs of a gateway.

**Fix.** They stay with `(callee not seen)` if good calls with no peer go unanswered too.

**Tests.** "an operation with no peer that also goes to an untraced host", in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
