# Q60: one served request hid a worker's incidents for a day

**Status:** fixed.

**Found by** an independent test of the clients and the UI, run by a model.

**How it showed.** A worker had answered one health check before the page's range. Its jobs went from no failures to 80%, and its page said "No clear change" beside 1,447 errors. The overview did not list it.

**Cause.** Changes were judged by requests if the service had served any in its history, while its pages go by their range.

**Fix.** A service's other spans are judged too if it serves none in the range. If its requests have stopped, what its other spans did at that time is not listed again.

**Wrong at first.** That left out all later changes of its other spans too. An independent test of the fix, run by a model, stopped a worker's health checks, and its jobs then failed unseen.

**Cost.** None that was measured.

**Tests.** `TestAWorkerThatOnceServedARequestIsStillJudgedByItsJobs` in `internal/center/webui` and `TestAWorkersJobsAreJudgedAfterItsHealthChecksHaveStopped` failed before. `TestAServiceThatStoppedServingBeforeTheRangeIsListedOnce` guards against going by the range alone, which would have hidden such an outage.
