# Q16: the Traces page denies `service.name` and `cloud.region`

**Status:** fixed.

**Found by** an independent test of the UI's routes, run by a model.

**How it showed.** It says "No span matches", though each regenerated span shows both. The waterfall's highlight also ignores `where`, the region and the range.

**Cause.** Regeneration derives both attributes, so models do not hold them. The waterfall ignored the page's filter, regions and range.

**Fix.** The search turns them into filters. The waterfall highlights only spans that pass the page's filter, regions and fixed range.

**Tests.** `TestASearchKnowsTheServiceAndTheRegionAsAttributes` in `internal/center/webui`. `TestPagesSayWhatTheirFiguresAreOf` in `test`, in a browser. The first to show it was `pages/search_by_service_name` in `test/cases`.
