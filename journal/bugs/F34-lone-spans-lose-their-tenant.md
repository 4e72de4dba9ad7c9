# F34: a span that is alone in its model gets another trace's tenant

**Status:** fixed.

**Found by** an independent check, run by a model.

**How it shows.** Over 80 of 100 servers whose clients were in another region did, with no flag.

**Cause.** A shard learnt that a key goes with the trace only by seeing it on two spans of one trace at once.

**Fix.** It also compares pieces of a trace that come at different times. A key that it has never seen twice is taken for a trait wherever a cut may hide the other span, within a budget. [Late children](../late-children.md) has the costs.

**Tests.** `TestASpanThatIsAloneInItsModelKeepsItsTenant` in `internal/model/regen`.
