# F18: a consumer span elsewhere removes a topic's edge

**Status:** open. It is a regression since 2416ff7.

**Found by** an independent test of the fixes to calls, run by a model.

**How it shows.** A service had only `receive` spans in production in one region. One consumer span in staging in another region removed its edge from the topic, with no flag.

**Cause.** Not confirmed. Whether `receive` spans count seems to be decided once for the service, over all that is read.

**Tests.** Expected to fail: the script `calls/receive_edge_vanishes` in `test/cases`.
