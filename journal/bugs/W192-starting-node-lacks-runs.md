# W192: a center node that had just started answered rules without their earlier runs

**Status:** fixed. It is what the fix of [W173](W173-offset-ruler-after-restart.md) left.

**Found by** a model, which tried a lead from an independent test.

**How it showed.** If a ruler with an offset reached a node before that had read the shared runs from etcd, late failures were in no run, with no warning.

**Cause.** Only the test's harness waited for the runs. The node itself did not.

**Fix.** A query that may be a rule's waits until they have been read once. The harness no longer waits, and its watch takes a millisecond to begin.

**Tests.** `TestEveryRulerSeesEachFailureOnceAndSteadyCallsAsSteady` in `internal/center` failed with that harness and without the fix.
