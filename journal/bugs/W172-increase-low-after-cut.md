# W172: after a cut, a rule's increase read steady calls 26% low

**Status:** fixed.

**Found by** an independent test of the core on real processes, run by a model.

**How it showed.** With callees that were always late, `increase` over five windows read 630 and then 370 four times, for 500, with no warning.

**Cause.** A backlog's joins are all filed on the newest record. A rule widened its range to take them in, and then gave the late calls to the first part of that range, though it is the last that lacks them.

**Fix.** Each step of the joins says which windows' models it took in, and a rule counts its changes with those windows (`ledger/turns.go`). See [rules at the present](../rules-at-the-present.md#knowing-in-place-of-guessing).

**Tests.** `TestEveryRulerSeesEachFailureOnceAndSteadyCallsAsSteady` in `internal/center`, which failed before, and `gray/increase_stays_low_after_cut` in `test/cases`.
