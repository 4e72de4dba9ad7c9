# W210: a rule never sees some failed calls to a region that catches up

**Status:** fixed. It came with the fix of [W174](W174-calls-to-a-region-that-is-behind.md).

**Found by** an independent test of the last changes, run by a model.

**How it showed.** The callees' region was cut off for ten windows, and its backlog crossed between several runs of a rule. Callers ended up to 25 s after their callees.
Up to 29 of 317 failed calls were in no run, though `edges` had them all.

**Cause.** A call that is joined before its turn is shown at once while its region is overdue, and the run that makes up for the cut then leaves it out.
The ledger took every such call for shown. But only a run that finds no new window shows them, and during a catch-up every run finds some.

**Fix.** A call counts as shown only if the records prove it: its region delivered nothing for a run's interval before the call was joined, nor until the next run (`Turns.shown` in `ledger/turns.go`).
Any other call is read at its turn, like all calls.

**Considered.** Every run could show such calls at once. Steady calls would then read high in the run that ends the catch-up, which has no warning. That was not built.

**Cost.** A call that was shown, but within a window of a delivery, can show again at its turn.

**Tests.** `TestARuleSeesEachFailedCallToARegionThatCatchesUp` in `internal/center` failed before, with 22 calls missed by its six rules that had a slow backlog and callers two windows late.
