# U8: the overview ranked victims first, and they came and went

**Status:** fixed.

**How it showed.** In the demo, callers of the service with the failing tenant ranked above it. They were listed in one window and not in the next, often in one of their two regions.

**Cause.** Changes were ranked by the share of requests hurt, which is often higher in a small caller. A value was only read while its service's own errors stood out by 3.5 standard errors, and each region decided by itself.

**Fix.** A service comes after one that it calls and that changed alike. A value is judged over all regions together, at fixed lengths of its run, so that once it has passed it stays. [ui-onsets](../ui-onsets.md) has the trials, and what still flickers.

**Tests.** `TestTheOverviewListsACulpritBeforeItsCallers` and `TestASlightChangeStaysListedAsItWas`. On 732badbd, each fails.
