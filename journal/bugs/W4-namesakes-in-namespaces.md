# W4: services of one name in two namespaces are confused

**Status:** open.

**Found by** an independent test of queries and exports, run by a model.

**How it shows.** 40 calls between them were in no edge, and 20 failed calls counted against the healthy one.

**Likely cause.** Calls are judged by the services' names alone, and a host's namespace is discarded.

**Tests.** `readers/namesakes_in_namespaces` and `field/namesake_blamed` in `test/cases`.
