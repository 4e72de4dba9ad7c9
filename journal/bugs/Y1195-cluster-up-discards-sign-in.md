# Y1195: `cluster up` discarded `sign_in`, and served without it

**Status:** fixed.

**Found by** a model-run tester of the UI, on 0ab53f81.

**How it showed.** `sign_in` was added to a local center's `node.yaml`. The next `cluster up` on that directory served every page to anyone on the machine, and said nothing.

**Cause.** `cluster up` writes each file anew from its flags, and kept only dropped keys and dimensions.

**Fix.** It also keeps all that decides who may come in: `sign_in` and the three token files. The manual says what it keeps.

**Tests.** `TestALocalClusterKeepsWhoMayComeIn` in `internal/tools/cluster` failed before.
