# F20: with shared span ids, a dead callee's failures go to an outside host

**Status:** fixed. 2416ff7 has it too.

**Found by** an independent test of the fixes to calls, run by a model.

**How it shows.** After one crashed request, the dead callee's next 100 failures were given to an outside host, with no flag.

**Cause.** Without the callee's spans, the server behind it goes under the client, whose id it names. The center then knew two services at that address, and chose neither.

**Fix.** The center remembers how often each answered, and who calls whom. It leaves out a service that the usual one calls, that came after it, and that answered briefly and under a tenth as often. So after a second crash, more than 5 minutes later and within a day, the failures go to the host again. That holds in the model of the crash too.

**Cost.** The table of who answered has a row for every pair of services. The one invented call stays: nothing tells it from a true one.

**Considered, or wrong at first.** Going by counts alone would blame a gateway's busiest service for the failures of its rare ones, and an address's old owner for those of its new one. The first fix did not ask when each came, and an independent test, run by a model, showed it doing that at an ingress (`TestTheBusiestServiceAtAnAddressIsNotBlamedForOneThatItCalls`).

**Tests.** `TestAServiceBehindACalleeDoesNotTakeItsAddress` and `TestTwoServicesAtOneAddressKeepTheirOwnFailures` in `internal/center`.

**Since then.** The rule about usual and stray services is gone, with the memory that needed it and its tests. The failures count for the address that the client names, crash or no crash. See [three rules for the service graph](../service-graph.md).
