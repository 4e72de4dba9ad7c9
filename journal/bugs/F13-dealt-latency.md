# F13: some edges' latency is dealt

**Status:** fixed: what cannot be known is flagged.

**Found by** a model's reading of this journal ([open-calls](../open-calls.md), [joined-edges](../joined-edges.md)).

**How it shows.** Every call to a quick callee takes 30 ms, and its edge has a p99 of 900 ms, which belongs to a slow one.

**Cause.** The sums took durations by row, and shared them among the row's callees in proportion.

**Fix.** The model has more than that: a cell for each place in a tree and band of duration. A cell whose calls all came to the same gives its durations to that callee. The rest cannot be known. It is dealt as before, and flagged if it goes to several services. So is a duration that a join moves, if its operation has several callees. Those may be joined in different steps, so a step takes in again 16 of the earlier calls of each deck that it deals from. If it finds another callee, it flags both.

To know that, the center remembers who answered each operation that names no peer. So a gRPC method's failed calls also count for its service when that is down.

**Cost.** Decks of version 2. `client` is flagged where one operation calls several services from one place. A step of joins gathers up to 16 more calls for each deck.

**Considered, or wrong at first.** A duration in each key would make joined calls exact, for a fifth more reserve. Flagging every deck that one step does not empty would flag most calls between regions. At first only the callees of one step were compared.

**Tests.** `TestEachCalleeOfOneOperationKeepsItsOwnLatency`, `TestAClientsLatencyIsItsCalleesOrIsFlagged`, `TestCalleesThatAreJoinedInTurnKeepTheirLatencyOrAreFlagged` and `TestAMethodsFailedCallsCountForTheServiceThatHasAnsweredIt` in `internal/center`.
