# Q10: on a quiet service, the real culprit is denied

**Status:** fixed.

**Found by** an independent test of the UI's routes, run by a model.

**How it showed.** With 6 requests a window, a tenant that was always ten times as slow was not listed.

**Cause.** Values were compared only within each model, and six spans give no evidence.

**Fix.** Models with at most 100 of a service's spans are also compared with one another. Failures are pooled, and those of one model count as one. Mean durations are regressed on the value's share. No format changes, so it works on stored models.

**Cost.** On a quiet service, a value that only shares its time or its region with the trouble can be listed too.

**Tests.** `TestAQuietServicesCulpritIsFound` and `TestLikeTenantsAreNotBlamed` in `internal/center/webui`. The first to show it was `pages/quiet_service_denies_tenant` in `test/cases`.
