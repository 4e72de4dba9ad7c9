# X20: `init` gave a new edge the settings of a dead one

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Edge 1 was written off, and a key was later added to the others' `drop_keys`. An edge that `init` then added stored that key's values.

**Cause.** `init` chose its example by the files' `voters`, which have been the same in every file since `tracefold voters` came. So the first file always won.

**Fix.** It compares all the settings, and takes the last of the most usual. The files cannot say who is dead, so the new node drops each key that any of them drops.

**Tests.** `TestANewNodeTakesNoDeadNodesSettings` in `cmd/tracefold`, which failed before.
