# Q72: an incident's start followed the edge of retention

**Status:** fixed.

**Found by** an on-call trial of the UI, run by a model.

**How it showed.** Once an incident's first models had expired, its start moved with the oldest model and was stated as exact. Its baseline then lay inside the incident.

**Cause.** A value had no samples in windows that have only sums, so it passed for a value that was new.

**Fix.** Those windows get the counts of the table of suspects, or else the service's error rate. The start is given as rough if that may have missed the first windows. [The journal](../comparing-with-the-others.md) has the options and their figures.

**Tests.** `TestADrawnIncidentHasItsCauseAndItsStart` in `internal/center/analysis` failed before. `pages/start_follows_retention` in `test/cases` shows it on real processes.
