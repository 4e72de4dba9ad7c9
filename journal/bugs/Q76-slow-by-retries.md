# Q76: the card of a service that was slow by retries named no value

**Status:** fixed.

**Found by** an independent test of the pages in a browser, run by a model.

**How it showed.** A service retried a failing peer, and so got slow without failing. Its card said "No value stands out", while its table had a value that failed 4,346 of 4,346 times.

**Cause.** For a change in latency, the card read only the list of slow values. Each retry was as quick as a good call.

**Fix.** If no slow value leads, the card takes the leading value that fails.

**Wrong at first.** The change's own cause was at first preferred in both lists. `TestTheCardOfASlowServiceNamesItsSlowestValue` caught that: a failing tenant that was a little slow displaced the slow zone. The cause is now preferred only for the shift that it explains.

**Tests.** `TestAServiceThatIsSlowByRetriesNamesTheFailingPeer` in `test` failed before.
