# Y41: a replaced machine that boots again evicts its replacement

**Status:** open.

**Found by** an independent test of the operator's tools, run by a model.

**How it shows.** A replaced machine that boots again keeps its replacement out of the group, if both listen on `0.0.0.0` under one name.
The replacement was ready at 0 of 40 looks. Counts stayed exact.

**Likely cause.** The latest node to join always wins its name. Nobody checks that it is the process that answers at that address.

**Tests.** `restore/old_machine_evicts_replacement` in `test/cases`.
