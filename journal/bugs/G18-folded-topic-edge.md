# G18: a coarsened service loses its edge from a topic

**Status:** open. It is G3 by another trigger, and 2416ff7 has it too.

**Found by** an independent test of the fixes to calls, run by a model.

**How it shows.** A service gave up its dimensions. Its edge from a topic was gone in PromQL, with no warning.

**Cause.** Not confirmed.

**Tests.** Expected to fail: the script `calls/folded_topic_edge_zero` in `test/cases`.
