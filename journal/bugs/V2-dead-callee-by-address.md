# V2: a dead callee that is reached by an address loses its failed calls

**Status:** fixed.

**Found by** an independent test of the center, run by a model.

**How it showed.** It had 0 of 100, with no mark. Release 732badbd had all.

**Cause.** The fix of [F1](F1-dead-callee.md) could blame the wrong service behind a gateway, so the memory of who answers at an address had been removed whole.

**Fix.** The sums again say who answered each caller at each peer, and the center remembers that for a day (`sums/answers.go`). It is used more narrowly than in 732badbd.
Only a call that failed is moved, and only if one service has answered that operation there, or failing that, that peer. A bare `GET` or `POST` also stays with its peer if other calls to that succeed, and either the failure has an HTTP status or the center has not seen the peer before.

**What spans cannot show.** A gateway's second service that has not answered this caller for a day looks like no service, so its failures may count for the first.
Once two services have answered at a peer, its failed calls stay on the peer's own edge. 732badbd told rare answerers from usual ones by a ratio, which is not back ([W34](W34-stray-answer-at-an-address.md)).

**Tests.** `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`; `ledger/dead_callee_by_address` and `remainders/dead_callee_by_alias` in `test/cases`. Three deleted tests are back in `open_calls_test.go`, and so are the addresses in `TestTheCallsToACalleeThatIsDownCountForIt` and `TestFieldCase29FailuresThatOnlyTheCallerSees`.
