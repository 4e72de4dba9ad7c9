# Z1: a second model's calls to other models are never joined

**Status:** partly fixed. A model that turns up after its region had forgotten it has no reserve.

**Found by** a model's reading of the code and the documents.

**How it shows.** Those calls are missing from the graph, in marked windows.

**Cause.** Joins read only each window's first model, and the center asks a region for keys by window.

**What is fixed.** A second model's ends are asked for and joined with those of the window that it came with, so the calls *to* its spans count (`TestASecondModelsCallsAreJoined`, `TestOtherRegionsAreAskedForASecondModelsCallers`).
Regeneration looks in second models too (`TestATraceIsWholeWithASpanOfASecondModel`).

Its own reserve is asked too, so the calls *from* its spans count. The region's cursor is past that window, so the round names it under `Again`. The region keeps a reserve at least until its model is confirmed.

**What is left.** Reserves have no labels, so a spool that is taken over after a loss of etcd's data has lost them. They would need labels, a key that has the model's hash, and a rule for when a nameless one can go. That was not tried.

**Tests.** `TestASecondModelsReserveIsAsked` in `internal/center/ledger`, and `TestARestoredRegionsReservesAreAsked` in `internal/center/query`. Expected to fail: `TestAModelIsTakenOverWithItsReserve` in `internal/link/spool`.
