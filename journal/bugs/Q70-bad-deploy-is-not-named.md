# Q70: a bad version that had reached every request was not named

**Status:** fixed.

**Found by** an on-call trial of the UI, run by a model.

**How it showed.** The summary said "No value stands out" after a rollout, for a value on 95% of the requests, and for a quiet service's tenant that failed 42 of 42.

**Cause.** A value had to fail 1.1 times as often as all spans of its operations, which include its own. Nothing compared it with the time before it appeared.

**Fix.** A value is compared with the other spans, and a new one also with the baseline. A new version that fails more, refuses more or is slower becomes its change's cause. [The journal](../comparing-with-the-others.md) has the options and their figures.

**Tests.** `TestADrawnIncidentHasItsCauseAndItsStart`, `TestAValueIsComparedWithTheOthers`, `TestAValueThatReachesEveryRequestIsComparedWithTheTimeBefore` and `TestABadCanaryIsNewsWhenItIsRolledOut` in `internal/center/analysis` failed before. `pages/bad_deploy_is_not_named` in `test/cases` shows it on real processes.
