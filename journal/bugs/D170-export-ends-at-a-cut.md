# D170: an export broke off at a trace that crossed regions

**Status:** fixed. No release had it.

**Found by** an independent test of version 7 of the model, run by a model, with random workloads on real processes.

**How it showed.** The center's handler panicked in the middle of an export, each time at the same trace. The client saw a closed connection.

**Cause.** In a model of up to 65,536 spans whose trees decide no value, all values are assigned at once. The value sets were then made with no recipients and given their tuples afterwards, so their list of values that came by chance was empty.
[The mark for a missing guess](F34+-many-lone-spans.md) read that list at every cut. Any such model with an untested key had the fault, as one that lost its shared values does.

**Fix.** `Table.ValueSet` makes the list from the tuples that it is given.

**Test.** `TestAModelWithoutSharedValuesMarksTheTenantsThatDifferAcrossACut` in `internal/model/regen` panicked before.
