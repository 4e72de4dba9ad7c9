# L4: `forget` accepts a node that has the only copies

**Status:** fixed.

**Found by** an independent test of the operator's procedures, run by a model.

**How it showed.** Removing a center node as the manual says lost 39 windows, and every command succeeded.

**Cause.** `drain` only set a flag, the manual said to wait three minutes, and `forget` checked only that the node was away.

**Fix.** `forget` refuses a node without which some stored file or segment could not be read. `forget --accept-loss` is for a disk that is gone. `drain` says how many files still depend on the node, or that it may go.

**Cost.** Both commands list the group's files. A script that forgets the last holder of some data needs the new flag.

**Tests.** `TestANodeIsForgottenOnlyOnceAnotherHasItsData` in `internal/node`, and `procedures/forget_after_unfinished_drain` in `test/cases`.
