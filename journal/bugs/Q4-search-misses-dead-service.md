# Q4: the search box does not know a service that has stopped

**Status:** fixed.

**Found by** an independent test of the UI's routes, run by a model.

**How it showed.** Enter on "billing" opens "billing-ui". The stopped service's own page has no cards.

**Cause.** The box knew only the services with spans in the range, and a summary without spans drew nothing.

**Fix.** The box also has the services of the day before. Such a summary shows its change.

**Tests.** `TestPagesSayWhatTheirFiguresAreOf` in `test`, in a browser. The first to show it was `pages/search_misses_dead_service` in `test/cases`.
