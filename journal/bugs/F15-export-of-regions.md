# F15: a filtered export of two regions is not the sum of their exports

**Status:** fixed.

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** With a filter that only r3 matched, the exports of r1 and of r2 had no spans, and that of both had 100.

**Cause.** The matching span had to be in the region if one was named, and could be anywhere if several were.

**Fix.** As for a range in [F14](F14-exports-do-not-add-up.md): an export's filter judges the whole trace, and its regions decide which spans are written. A search wants the match in one of its regions, however many they are.

**Cost.** A filtered export of one region now also has its spans of traces that match only elsewhere.

**Tests.** `TestATraceIsTheSameInEverySearchLookUpAndExport`.
