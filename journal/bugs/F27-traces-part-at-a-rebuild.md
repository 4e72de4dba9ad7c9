# F27: after a region is rebuilt, regenerated traces lack calls that the graph has

**Status:** open.

**Found by** an independent check, run by a model.

**How it shows.** 81 of 2,690 exported trees were broken. Only the rebuilt region's windows were marked.

**Likely cause.** `shelf.Near` passes over any two models that were sealed on either side of a break, even of different regions.

**Tests.** `TestATraceIsWholeAcrossARebuild` in `internal/center/ledger`.
