# H2: regenerated traces mix tenants and pods

**Status:** open.

**Found by** a model's reading of this journal ([agreement](../agreement.md)).

**How it shows.** 38% of spans have their parent's tenant. The truth is 100%, and the first release had 91%.

**Cause.** Values are counted by row, and a large model deals them span by span (`model/regen/agree.go`). That entry names the design that is left to try.

**Tests.** Expected to fail: `TestTheSpansOfATraceAgreeInABusyWindow` in `internal/model/values`.
