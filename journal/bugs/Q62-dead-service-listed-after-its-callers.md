# Q62: the overview listed a dead or hanging service after the callers that it broke

**Status:** fixed.

**Found by** an independent test of the clients and the UI, run by a model.

**How it showed.** `bank` died, and three services failed every call to it. The overview listed those three as troubles of their own, and `bank` last.

**Cause.** A change explained another only if both were of one measure. A service that is dead or hangs has no errors of its own.

**Fix.** A service that has gone silent or slow also explains the errors of those that reach it by calls that began to fail then. The failed calls are needed as evidence: callers that fail before they call also silence their callee, and are then the culprits.

**Wrong at first.** Any fall in traffic passed for silence, so a caller with a bad certificate was said to be due to its healthy callee. An independent test of the fix, run by a model, found it. A service is now not silent if, in the regions of its change, a quarter of its good calls come from callers whose calls do not fail. Asking that most calls fail would not have done, as the broken caller made most of them. With a sole caller the spans cannot tell.

That rule at first counted open calls as served, so a few client spans with no status made a dead service pass for a living one. A second such test found that, and only the callee's own spans now count.

**Cost.** The overview reads up to 16 more minutes of the service graph, and only if such changes coincide.

**Tests.** `TestTheOverviewListsADeadOrHangingServiceBeforeItsCallers` in `internal/center/webui` failed before.
