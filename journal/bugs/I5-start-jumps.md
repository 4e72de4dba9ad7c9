# I5: an incident's start jumps

**Status:** open.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** The start moved to near the edge of the last 60 windows, with "2% → 3.3%" where both ranges had 3.32%. In prepared traffic, 6 of 18 draws gave a late start, and the test has one of those.

**Cause.** By a first reading, a chance rise within the incident is dated as its start (`center/webui/blame.go`).

**Tests.** Expected to fail: `TestALongIncidentKeepsItsStart` in `internal/center/webui`.
