# Z1: a second model's calls to other models are never joined

**Status:** fixed.

**Found by** a model's reading of the code and the documents.

**How it showed.** Those calls were missing from the graph, in marked windows.

**Cause.** Joins read only each window's first model, and the center asks a region for keys by window.

**Fix.** A second model's ends are asked for and joined with those of the window that it came with, so the calls *to* its spans count (`TestASecondModelsCallsAreJoined`, `TestOtherRegionsAreAskedForASecondModelsCallers`).
Regeneration looks in second models too (`TestATraceIsWholeWithASpanOfASecondModel`).

Its own reserve is asked too, so the calls *from* its spans count. The region's cursor is past that window, so the round names it under `Again`. The region keeps a reserve at least until its model is confirmed.

A model that its region had forgotten and found again had no reserve, as reserves had no labels. They now have, and are taken over with their models, under a key that has the model's hash. So a window can have two, and the region answers from both.
A nameless reserve of the region's own history is deleted within a minute, and any other with the nameless fingerprints. Reserves that earlier releases stored have no label, so those still go with etcd's data.

**Cost.** About 200 bytes for each reserve. After a loss of etcd's data, those that are not taken over stay on the disks for ten minutes or more.

**Tests.** `TestASecondModelsReserveIsAsked` in `internal/center/ledger`, and `TestAModelIsTakenOverWithItsReserve` in `internal/link/spool`.
`TestARestoredRegionsReservesAreAsked` and `TestTheReservesOfModelsThatWereTakenOverAreAsked` in `internal/center/query`. The last joined 14 of 114 calls without the fix.
