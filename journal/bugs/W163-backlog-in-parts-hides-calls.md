# W163: a caller's backlog that comes in parts hides new calls from a rule

**Status:** open. It is what the fix of [W162](W162-withdrawal-hides-failures.md) left.

**Found by** the test of that fix, written by a model.

**How it shows.** While the backlog drains over several windows, a rule reads too few calls from `(caller not seen)` to its callee. Graphs are right. Release c298602d read too many.

**Cause.** The caller is still behind, so some of those new calls are its own, and the sums cannot tell which. The rule takes out as many as the model withdrew, which is several windows' worth.

**Tests.** `TestACallersBacklogThatComesInPartsHidesNoNewCalls` in `internal/center`.
