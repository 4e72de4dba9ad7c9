# Q91: an operation that stopped, or refused most requests, was not named

**Status:** fixed.

**Found by** an on-call trial of the UI, run by a model.

**How it showed.** An operation with 30% of a service's requests stopped, and the summary said "No clear change". One that answered 429 to 70% was not the one hit hardest.

**Cause.** No change in an operation's traffic counted, because a renamed route looks the same. The tables did not count refused requests.

**Fix.** A fall to under a quarter counts if the service lost those requests and no other operation gained them. Tables by operation and by region compare the share that was refused.

**Tests.** `TestAnOperationThatStopsIsAChangeUnlessItsRequestsMoved` and `TestAnOperationThatRefusesRequestsIsHitHardest` in `internal/center/analysis` failed before.
