# W320: a kept tenant went to other traces where most tenants were trimmed

**Status:** fixed. No release had it.

**Found by** an independent test of version 7 of the model, run by a model, which compared random workloads with 1672ed94.

**How it showed.** A tenth of the traces were of eight large tenants, and each other had its own. Only 83.5% of regenerated spans had their parent's tenant or placeholder, with no flag. 1672ed94 met the gate of 99%.

**Cause.** A tree's value that the service's table had not kept was read as no value. The trees then seemed to have the key for under an eighth of the spans, so the center ignored it.
The tenant was counted together with the pod, which the trees did decide, and so it could not follow its parent either.

**Fix.** Such a value is read as its key's placeholder (`Table.find`). Where a key has placeholders of several types, it is the first.

**Test.** `TestAKeptTenantStaysWithItsTraceAmongThoseThatAreNot` in `internal/model/values` failed before.
