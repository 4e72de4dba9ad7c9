# W353: the shipped alerts on calls fired for a healthy service behind a tail sampler

**Status:** fixed. No release had it.

**Found by** an independent test of the [exact counts](../exact-counts.md), run by a model.

**How it showed.** A sampler kept every failure and one good trace in 256. An edge on which 1% of calls failed read 75%, and both rules of `deploy/call-alerts.yaml` fired.

**Cause.** The rules, and the manual's example, divided counts of the spans received.

**Fix.** They use the `traces_estimated_` twins, which are the same where no span states a rate.

**Tests.** `TestTheShippedAlertsSeeFailuresAtEitherEnd` in `internal/center`.
