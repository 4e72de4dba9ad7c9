# Q63: the overview left out the culprit of over 100 callers

**Status:** fixed.

**Found by** an independent test of the clients and the UI, run by a model.

**How it showed.** `bank` died or failed, and its 110 callers failed with it. The overview listed 100 of them, none as due to anything, and not `bank`.

**Cause.** The list was cut to 100 by harm, and then by name, before culprits were looked for.

**Fix.** If more services have changed than can be listed, the culprits of the first 100 are looked for among all, and kept.

**Cost.** Such an overview reads up to 16 more pieces of the service graph.

**Tests.** `TestTheOverviewKeepsTheCulpritOfMoreCallersThanItLists` in `internal/center/webui` failed before.
