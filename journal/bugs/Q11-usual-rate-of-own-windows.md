# Q11: the usual error rate is that of the value's own windows

**Status:** fixed.

**Found by** an independent test of the UI's routes, run by a model.

**How it showed.** It read 20% for 2.4%.

**Cause.** The usual rate was that of the models in which the value came.

**Fix.** It is that of the value's operations over the whole range. Since [Q71](Q71-usual-rate-includes-the-culprit.md) it leaves out the value's own spans.

**Tests.** `TestTheUsualErrorRateIsOfTheWholeRange` in `internal/center/webui`. The first to show it was `pages/usual_rate_of_own_windows` in `test/cases`.
