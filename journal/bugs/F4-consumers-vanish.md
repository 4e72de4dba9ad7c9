# F4: consumers vanished from the graph once their queue lagged

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** A service that worked off its own topic 15 s later had no edge from it, nor had one whose producer sends no spans.

**Cause.** A consumer at the top of a fragment was left out, and the join added nothing within one service. See [F2](F2-timeout-withdrawn.md).

**Fix.** It counts as coming from its topic, and a join withdraws that if its parent is in another service or it is nested.

**Cost.** Until the join, a message from another service shows as from its topic. Stored windows keep their old answer.

**Tests.** `TestNoAnswerDependsOnWhereATraceWasCut` in `internal/center/query`.
