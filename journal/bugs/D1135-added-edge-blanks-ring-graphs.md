# D1135: adding an edge blanks the earlier graphs from the rings, for all regions

**Status:** open. No fix has been tried.

**Found by** a model that deployed the system by its guide, and spent a day on call, on 0ab53f81.

**How bad.** A needless refusal. The guide's "Add a machine" is enough, and does not warn of it. `traceql.md` does.

**How it showed.** Drilldown's first graph, of root spans, became a 404, though a search still found every span. `status` went from "reaches back 12m51s" to "53s".

**Cause.** A region's `HeldFrom` is that of its youngest ring, even if that node had no spans before. See `center/archive/rings.go`.

**Tests.** `newcomer/added_edge_blanks_ring_graphs` is expected to fail.
It first reached the rings by asking for root spans. The sums now answer that, so it asks by a condition that every span meets and that only the rings can judge.
