# Q8: a change of traffic in several regions has one region's rate

**Status:** open.

**Found by** an independent test of the UI's routes, run by a model.

**How it shows.** The card read 20/s → 0, and the table 60/s.

**Likely cause.** The rate of all regions is taken only if it is near the worst region's.

**Tests.** `pages/stopped_service_two_rates` in `test/cases`.
