# I6: a clear incident is "No clear change"

**Status:** open.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** A service is normal for 130 s, and then fails 17% for 12 minutes.

**Cause.** Not traced. With too few usual windows of the service nothing is found, yet the range counts as judged.

**Tests.** Expected to fail: `TestAnIncidentSoonAfterAServiceStartsIsListed` in `internal/center/webui`. No test shows the filter by region and the other baselines.
