# W1232: after a region is rebuilt, an alert is resolved while its service still fails, and a new failure never pages

**Status:** open. No fix has been tried.

**Found by** a model-run tester of live counts, remote write and paging.

**Promise.** docs/reference/alerting.md: a stark rise in errors "fires at once", and the guide: an alert "is resolved a few windows after the change ends". The reference does also allow a resolution when a change "has not been listed for ten" windows, but names no such cause.

**How it showed.** `shop` fails 30% of its requests and is paged. The region's edges then start with empty directories, as docs/reference/backup.md says. `bank` begins to fail 30% within the next minutes. About 11 minutes after the rebuild, shop's alert is resolved, though nothing about it has changed. bank is never paged. A service that begins to fail later is.

**Runs.** `rebuilt_region_resolves_alerts` (13 minutes), and once with three edges. `--control` restarts the region with its data.

**Cause, by reading.** A break in the chain marks the 24 hours before it and the 10 minutes after it as incomplete. The analysis reads only whole windows (`delivery.sampled`), so it has no usual time left, and the failing rate becomes the usual one. `incident.review` takes that for recovery, though the incident knows its own earlier figures.

**Tests.** `alerts/rebuilt_region_resolves_alerts` is expected to fail.
