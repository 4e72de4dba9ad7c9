# F27: after a region is rebuilt, regenerated traces lack calls that the graph has

**Status:** fixed.

**Found by** an independent check, run by a model.

**How it showed.** 81 of 2,690 exported trees were broken. Only the rebuilt region's windows were marked.

**Cause.** Regeneration passed over any two models that were sealed on either side of a break, even of different regions.

**Fix.** It does so only where a model after the break may replay data.

**Tests.** `TestATraceIsWholeAcrossARebuild` in `center/ledger`.
