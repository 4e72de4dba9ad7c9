# Z1: a second model's calls to other models are never joined

**Status:** open.

**Found by** a model's reading of the code and the documents.

**How it shows.** Those calls are missing from the graph, in marked windows.

**Likely cause.** Joins read only each window's first model, and the center asks a region for keys by window. A spool that was taken over has also lost the keys that its region kept.

**What is fixed.** A second model's span whose parent was in another model used to be left out of exports. Regeneration now looks in second models too (`TestATraceIsWholeWithASpanOfASecondModel`).

**Tests.** `TestASecondModelsCallsAreJoined` in `internal/center/ledger`.
