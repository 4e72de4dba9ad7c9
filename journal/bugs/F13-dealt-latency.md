# F13: some edges' latency is dealt

**Status:** partly fixed: one case of joined calls is open.

**Found by** a model's reading of this journal ([open-calls](../open-calls.md), [joined-edges](../joined-edges.md)).

**How it shows.** Every call to a quick callee takes 30 ms, and its edge has a p99 of 900 ms, which belongs to a slow one.

**Cause.** The sums took durations by row, and shared them among the row's callees in proportion.

**Fix.** The model has more than that: a cell for each place in a tree and band of duration. A cell whose calls all came to the same gives its durations to that callee. The rest cannot be known. It is dealt as before, and flagged if it goes to several services. So is a duration that a join moves, if its operation has several callees.

To know that, the center remembers who answered each operation that names no peer. So a gRPC method's failed calls also count for its service when that is down.

**Cost.** Decks of version 2. `client` is flagged where one operation calls several services from one place.

**Considered, or wrong at first.** A duration in each key would make joined calls exact, for a fifth more reserve. Flagging every deck that one step does not empty would flag most calls between regions. So one case stays unflagged: an operation's callees are all in other models, are joined in different steps, and either share one address or are in their first window.

**Tests.** `TestEachCalleeOfOneOperationKeepsItsOwnLatency`, `TestAClientsLatencyIsItsCalleesOrIsFlagged` and `TestAMethodsFailedCallsCountForTheServiceThatHasAnsweredIt` in `internal/center`. Expected to fail: `TestCalleesThatAreJoinedInTurnKeepTheirLatencyOrAreFlagged`.
