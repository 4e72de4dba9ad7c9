# W1025: the label `span_name` costs a small service the hot stacks of its whole flame graph

**Status:** open. No fix has been tried.

**Found by** a model-run tester of senders and profiles, on 0ab53f81.

**How bad.** A wrong answer, with no flag. Plain use is enough: the guide's Go example sets the label. It touches services under 0.5% of a region's CPU, which are at least 1,900 of 2,100.

**Promise.** The design's "hot stacks for any service", and `profiles.md`: only "a branch under 0.25% of the service's time is folded".

**How it showed.** A service has 120 endpoints, which all run the same four stacks of 25% each. Its profile has none of the four. It shows `[pruned];store.Query;gzip.Write`, a call that never happened. Without the label all four are whole. By the same rule, with 20 even endpoints any shared stack of under 5% goes.

**Cause.** An operation is a frame at the root (`model/stacks/operations.go`), and `prune` weighs each branch within one operation. `prunedLike` keeps the branches that a tree would keep without operations, but only intake uses it. `pruneAll` and `workspace.pruned` do not.

**Runs.** `operations_fold_hot_stacks`: 3 of 3 runs.

**Tests.** `intake/operations_fold_hot_stacks` is expected to fail.
