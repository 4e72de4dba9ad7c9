# I6: a clear incident is "No clear change"

**Status:** fixed, but for one trigger, the demo's canary filtered to one region, which is part of [I17](I17-small-untruths.md).

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** A service is normal for 130 s, and then fails 17% for 12 minutes.

**Cause.** A change needed three usual windows, and the service had one. Its start also passed for bursts of 40 requests, which left too little evidence. With another baseline, the card lost the change that had been found.

**Fix.** One usual window will do for a rise in errors of nine standard errors or more, by the incident's own noise. Bursts are measured from the service's start. The card keeps its change under any baseline, and a baseline with no spans says so. Allowing one window alone did not find the incident: it then took 19 standard errors.

**Tests.** `TestAnIncidentSoonAfterAServiceStartsIsListed`, `TestPagesKeepAChangeUnderAnEmptyBaseline`. In a browser: `TestPagesListAnIncidentSoonAfterAServiceStarts`.
