# K6: the race detector itself crashed, now and then

**Status:** fixed where it was seen.

**Found by** a model's run of the full suite.

**How it showed.** `internal/node` ended with `ThreadSanitizer: CHECK failed`, and no test had failed. It did not repeat in 24 runs.

**Cause.** By reading Go 1.26's runtime: all timers of a `testing/synctest` bubble share one context of the detector, and two processors can fire timers at once. Only six packages were kept to one processor for that, from a list.

**Fix.** `scripts/test` finds the packages that import `testing/synctest`. Each gets one processor under the detector, and runs again on all without it. No test is left out.

**Left.** `node/coord` keeps all processors, as it runs real etcd. No such crash is on record for it. So did `center/query`, which on one had run 8 of its 54 tests after six minutes, until `scripts/races` divided its tests among processes.

**Tests.** None: the fault is in Go's runtime.
