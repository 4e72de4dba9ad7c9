# Q121: a caller that had just been deployed hid the callee that failed

**Status:** fixed.

**Found by** scripted traffic on real processes, run by a model.

**How it showed.** `orders` was deployed in the window in which `pay` began to fail, or died. The overview listed `orders` as a culprit, and said that its own callers were probably due to it.

**Cause.** A change with a cause of its own follows no other service. That is right for a canary or a tenant, which fails while the other requests pass. But a version that took over every request is named for its timing alone.

**Fix.** Such a version is still named, and no longer keeps its service from following a callee.

**Tests.** `TestACallerThatWasJustDeployedStillFollowsItsCallee` in `internal/center/analysis` failed before.
