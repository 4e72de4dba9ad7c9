# Q60: one served request hid a worker's incidents for a day

**Status:** fixed.

**Found by** an independent test of the clients and the UI, run by a model.

**How it showed.** A worker had answered one health check before the page's range. Its jobs went from no failures to 80%, and its page said "No clear change" beside 1,447 errors. The overview did not list it.

**Cause.** Changes were judged by requests if the service had served any in its history, while its pages go by their range.

**Fix.** A service's other spans are judged too if it serves none in the range. If its requests have a change there, because they stopped, only that is listed.

**Cost.** None that was measured.

**Tests.** `TestAWorkerThatOnceServedARequestIsStillJudgedByItsJobs` in `internal/center/webui` failed before. `TestAServiceThatStoppedServingBeforeTheRangeIsListedOnce` guards against going by the range alone, which would have hidden such an outage.
