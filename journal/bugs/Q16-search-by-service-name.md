# Q16: the Traces page denies `service.name` and `cloud.region`

**Status:** open.

**Found by** an independent test of the UI's routes, run by a model.

**How it shows.** It says "No span matches", though each regenerated span shows both. The waterfall's highlight also ignores `where`, the region and the range.

**Likely cause.** The keys are passed on as tags, and models do not hold them as values.

**Tests.** `pages/search_by_service_name` in `test/cases`.
