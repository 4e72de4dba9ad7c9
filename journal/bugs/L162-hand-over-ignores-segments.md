# L162: the hand-over ignored segments

**Status:** fixed.

**Found by** an independent test of 1672ed94, run by a model.

**How it showed.** Both edges of a new region were replaced in turn, before its first commit of spans. Both were ready after 8 s, and 1,600 of 2,500 spans were gone.

**Cause.** The holder waited only for stored files, of which it had none. The new voter waited only for the segments that had records at its start, and those had lost them.

**Fix.** A node's [inventory](../when-a-node-may-go.md) has the segments that etcd does not list it for. Once they are registered again, the same rule holds them to a second copy. The same steps then lost none of 2,740 spans.

**Tests.** `TestASegmentThatLostItsRecordIsListedByItsHolder` in `internal/edge/segment`. Seed 2472 of `TestAnOperatorsStepsLoseNothing` takes the same steps.
