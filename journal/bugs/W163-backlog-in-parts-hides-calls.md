# W163: a caller's backlog that comes in parts hides new calls from a rule

**Status:** fixed. It is what the fix of [W162](W162-withdrawal-hides-failures.md) left.

**Found by** the test of that fix, written by a model.

**How it shows.** While the backlog drains over several windows, a rule reads too few calls from `(caller not seen)` to its callee. Graphs are right. Release c298602d read too many.

**Cause.** The caller is still behind, so some of those new calls are its own, and the sums cannot tell which. The rule takes out as many as the model withdrew, which is several windows' worth.

**Fix.** The windows that the backlog has settled show how much one window loses, and how much it keeps. The rule takes out no more than the first for each of its windows, and leaves about the second (`keepToRange`).
That is an estimate, since the caller's spans have yet to come. It only ever lessens what is taken out.

**What failed first.** Doing so only while the models withdrew too much left a longer range at 0 just after the backlog had drained.

**Cost.** Up to three more reads, if anything was withdrawn.

**Tests.** `TestACallersBacklogThatComesInPartsHidesNoNewCalls` in `internal/center`, which failed before.
