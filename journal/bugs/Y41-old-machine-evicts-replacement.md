# Y41: a replaced machine that boots again evicts its replacement

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it shows.** A replaced machine that boots again keeps its replacement out of the group, if both listen on `0.0.0.0` under one name.
The replacement was ready at 0 of 40 looks. Counts stayed exact.

**Cause.** The latest node to join always won its name. Nobody checked that it is the process that answers at that address.

**Fix.** Before a node with an old or empty disk takes a new identity, it has the voters call its name's address. If another process answers there, it waits and says so.
The node cannot make that call itself, since its own name may resolve to loopback on its machine.

**Cost.** A replacement waits for as long as the voters still reach the old node.

**Tests.** `TestAReplacedMachineWaitsWhileItsReplacementRuns` in `internal/node/coord`, and `restore/old_machine_evicts_replacement` in `test/cases`.
