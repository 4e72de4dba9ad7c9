# W4: services of one name in two namespaces are confused

**Status:** fixed.

**Found by** an independent test of queries and exports, run by a model.

**How it showed.** 40 calls between them were in no edge, and 20 failed calls counted against the healthy one.

**Cause.** Services were compared by name, and the namespace in a Kubernetes name was thrown away.

**Fix.** Two spans are in different services if their namespaces differ. A name such as `api.billing.svc` means the service of that namespace, or one that states none. Otherwise its place is unknown.

**Tests.** `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`; `readers/namesakes_in_namespaces` and `field/namesake_blamed` in `test/cases`.
