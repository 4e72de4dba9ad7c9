# A15: recovering the center's ledger hid spans whose sums survived

**Status:** fixed.

**Found by** a second independent test of the operator's tools, run by a model.

**How it showed.** After the loss of the center's etcd data, 1,150 of 2,940 spans showed, and the windows of an earlier stop were lost "to a restore".

**Cause.** An empty model has no sums. Once it had expired, no file described its window, so the chain seemed broken there, and late spans for it were hidden.

**Fix.** An empty model is kept as long as sums are. Those that an earlier release has already deleted cannot be brought back, so a recovery still marks a break at them.

**Cost.** Under 1 kB for each empty window.

**Tests.** `TestAnEmptyWindowIsSalvagedAfterTheModelsExpire` in `internal/center/ledger`.
