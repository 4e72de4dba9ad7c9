# G24: PromQL's look-ups no longer knew older label names

**Status:** fixed.

**Found by** independent tests of the center's answers and of an upgrade, run by a model.

**How it showed.** `label/deployment_environment/values` was empty, so Grafana's variables were. It came with the fix of H10.

**Cause.** Only a query set the older names that it used.

**Fix.** Queries and look-ups name their labels through one function.

**Cost.** None.

**Tests.** `TestLookUpsOfLabelsKnowOlderNames` in `internal/center`, which failed before.
