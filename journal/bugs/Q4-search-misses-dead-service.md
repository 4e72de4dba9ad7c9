# Q4: the search box does not know a service that has stopped

**Status:** open.

**Found by** an independent test of the UI's routes, run by a model.

**How it shows.** Enter on "billing" opens "billing-ui". The stopped service's own page has no cards.

**Likely cause.** The box lists only services with spans in the range.

**Tests.** `pages/search_misses_dead_service` in `test/cases`.
