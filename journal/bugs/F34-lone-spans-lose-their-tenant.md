# F34: a span that is alone in its model gets another trace's tenant

**Status:** open.

**Found by** an independent check, run by a model.

**How it shows.** Over 80 of 100 servers whose clients were in another region did, with no flag.

**Likely cause.** A shard learns that a key goes with the trace only by seeing it on two spans of one trace.

**Tests.** `TestASpanThatIsAloneInItsModelKeepsItsTenant` in `internal/model/regen`.
