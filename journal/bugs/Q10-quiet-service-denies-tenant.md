# Q10: on a quiet service, the real culprit is denied

**Status:** open.

**Found by** an independent test of the UI's routes, run by a model.

**How it shows.** With 6 requests a window, a tenant that was always ten times as slow was not listed.

**Likely cause.** Evidence must pass a threshold within one model before it is added up.

**Tests.** `pages/quiet_service_denies_tenant` in `test/cases`.
