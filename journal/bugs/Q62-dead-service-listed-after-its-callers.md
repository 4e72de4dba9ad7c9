# Q62: the overview listed a dead or hanging service after the callers that it broke

**Status:** fixed.

**Found by** an independent test of the clients and the UI, run by a model.

**How it showed.** `bank` died, and three services failed every call to it. The overview listed those three as troubles of their own, and `bank` last.

**Cause.** A change explained another only if both were of one measure. A service that is dead or hangs has no errors of its own.

**Fix.** A service that has gone silent or slow also explains the errors of those that reach it by calls that began to fail then. The failed calls are needed as evidence: callers that fail before they call also silence their callee, and are then the culprits.

**Cost.** The overview reads up to 16 more minutes of the service graph, and only if such changes coincide.

**Tests.** `TestTheOverviewListsADeadOrHangingServiceBeforeItsCallers` in `internal/center/webui` failed before.
