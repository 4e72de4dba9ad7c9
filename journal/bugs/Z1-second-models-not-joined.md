# Z1: a second model's calls to other models are never joined

**Status:** open.

**Found by** a model's reading of the code and the documents.

**How it shows.** Those calls are missing from the graph, in marked windows.

**Cause.** Joins read only each window's first model, and the center asks a region for keys by window.

**What is fixed.** A second model's ends are asked for and joined with those of the window that it came with, so the calls *to* its spans count (`TestASecondModelsCallsAreJoined`, `TestOtherRegionsAreAskedForASecondModelsCallers`).
Regeneration looks in second models too (`TestATraceIsWholeWithASpanOfASecondModel`).

**What is left.** Nothing asks its own reserve, so the calls *from* its spans are missing. A round names reserves by window, and the region's cursor is past that one. A spool that was taken over has also lost its reserves.

**Tests.** `TestASecondModelsReserveIsAsked` in `internal/center/ledger`.
