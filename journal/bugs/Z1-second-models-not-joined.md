# Z1: a second model's calls to other models are never joined

**Status:** open.

**Found by** a model's reading of the code and the documents.

**How it shows.** Those calls are missing, in marked windows. A second model's span whose parent is in another model counts, but is left out of exports altogether.

**Likely cause.** Joins read only each window's first model.

**Tests.** `TestASecondModelsCallsAreJoined` in `internal/center/ledger`.
