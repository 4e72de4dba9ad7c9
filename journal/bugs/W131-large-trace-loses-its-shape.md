# W131: a large trace lost its shape for the sake of its times

**Status:** fixed. No release had it.

**Found by** an independent test of the fixes for late children, run by a model.

**How it showed.** `fit --budget 60kB` counted a trace of 200,001 spans flat and widened its buckets, with a flag. Release c298602d kept it whole in 19 kB.

**Cause.** A timed tree was priced at two fifths of its times' bytes even without them. A large tree's histograms take far less.

**Fix.** Such a tree is priced by the buckets of its histograms, and its times get only [what traits leave](../../docs/internals/model.md#coarsening) of the budget.

**Cost.** A service whose large trees lose their times for lack of bytes is flagged `values shared within a trace`. It had no flag for that before.

**Tests.** `TestALargeTraceGivesUpItsTimesBeforeItsShape` in `internal/model/regen`.
