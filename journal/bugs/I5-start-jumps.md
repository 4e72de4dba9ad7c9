# I5: an incident's start jumps

**Status:** fixed.

**Found by** an independent test of the UI in a browser, run by a model.

**How it showed.** The start moved to near the edge of the last 60 windows, with "2% → 3.3%" where both ranges had 3.32%. In prepared traffic, 6 of 18 draws gave a late start.

**Cause.** Older windows are read only as a sample, so the service's own noise dates a slight rise late. The value that fails dates it well, but was read only from eight windows before that guess. Chance also split one rise in two, and only the first took the value's date.

**Fix.** If the value already fails before the guess, it is read back to where that began. It dates every overlapping rise that it explains. None of 36 draws now gives a late start.

**Cost.** For such an incident, one value is read in each sampled window, once.

**Tests.** `TestALongIncidentKeepsItsStart` in `internal/center/webui`, which failed before. In a browser: `TestAPageKeepsTheStartOfALongIncident`.
