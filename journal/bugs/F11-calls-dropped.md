# F11: calls are dropped once a model or its keys are gone

**Status:** open.

**Found by** an independent test of the center's storage, run by a model; also a model's reading of this journal ([keys-on-demand](../keys-on-demand.md)).

**How it shows.** 0 of 1,000 calls showed, once with no mark and once with a wrong reason.

**Cause.** Joins need the caller's model (`center/ledger/joins.go`, `asks.go`), and retention does not wait for them. A region drops keys that nobody has asked for.

**Tests.** Expected to fail: the scripts `center/late_callee_unjoined` and `center/calls_lost_after_short_cut` in `test/cases`. No test shows the dropped keys.
