# Q8: a change of traffic in several regions has one region's rate

**Status:** fixed.

**Found by** an independent test of the UI's routes, run by a model.

**How it showed.** The card read 20/s → 0, and the table 60/s.

**Cause.** The rate of all regions was used only if it was near the worst one's own.

**Fix.** The rate is that of the change's regions. If that of its last three windows is far from its mean, the card gives it, with the words "in its last windows".

**Tests.** `TestChangesAreTheTruthOfTheirRegionsAndTime` in `internal/center/webui`, with the service `everywhere`. The first to show it was `pages/stopped_service_two_rates` in `test/cases`.
