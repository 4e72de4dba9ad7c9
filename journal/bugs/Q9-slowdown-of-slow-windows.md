# Q9: a value's slowdown is that of its slow windows alone

**Status:** fixed.

**Found by** an independent test of the UI's routes, run by a model.

**How it showed.** 40 like tenants were each called nine times as slow as the rest.

**Cause.** Slowdown and evidence were added up only over the models that found the value slow.

**Fix.** The slowdown is over all of the value's spans. Those in other models count as no slower, so the page marks it ≥. A value that is slow in under a third of its spans must be so more often than its key's other values are.

**Tests.** `TestASlowdownIsOfAllAValuesSpans` and `TestLikeTenantsAreNotBlamed` in `internal/center/webui`. The first to show it was `pages/slowdown_of_slow_windows` in `test/cases`.
