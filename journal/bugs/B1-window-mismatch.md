# B1: one edge with another window lost a third of all spans

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** In a new region, 2,575 of 3,870 acknowledged spans showed, with no mark.

**Cause.** The window was compared once, and only with a state that a new region does not have yet. Nothing compared `grace` or the list of voters.

**Fix.** Every node gives `coord` the settings that must agree. It becomes a member only if most voters have the same and no live member has others, and it leaves when most voters have changed. An absent voter counts as when it last joined. A report with another list of voters is ignored.

**Cost.** A changed `grace` is no longer a quiet rolling restart: the first edge waits until most voters have it.

**What went wrong.** The first design kept the odd voter out of etcd too. Two empty voters never open a group without the third, so a new region would not have started.

**Tests.** `TestOnlyTheSettingsOfMostVotersJoin` in `internal/node/coord`, and `TestAnEdgeWithAnotherGraceStaysOut` in `test`.
