# A14: recovering the center's ledger loses joined calls

**Status:** open.

**Found by** a second independent test of the operator's tools, run by a model.

**How it shows.** After the loss of the center's etcd data, windows whose models had expired had 0 of their 200 joined calls, with no mark.

**Cause.** Files of joined calls have no label, so they are not salvaged. They are made again from the caller's model, and one that has expired is passed over without a note, as in F11.

**Tests.** Expected to fail: the script `operator/salvage_drops_calls` in `test/cases`.
