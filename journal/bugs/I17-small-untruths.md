# I17: smaller untruths in the UI

**Status:** partly fixed.

**Found by** an independent test of the UI in a browser, run by a model; also a model's reading of this journal ([ui-changes](../ui-changes.md)).

**What is open.** The overview misses some canaries, and lists some innocent services. Filtered to one region, the demo's canary can be "No clear change" (from I6).

**Mended.** A real span with no start was "29987504 min" long; real traces now take their times as an edge does (`TestARealSpanWithNoStartHasNoDuration`). A search from 12 ms to 12 ms found no span of 12 ms, as a regenerated duration is anywhere in its bucket. A range that narrow now takes whole buckets (`TestASearchByTheDurationShownFindsItsSpans`, which failed before). The Filter menu's counts ignored the operation and the role (`TestPagesLinkToWhatWasClicked`). These have no test: the heat map said "0 spans" in a gap, "Find operations" filtered after its box was gone, call trees kept stale folds, and two outages read as one.

**Tests.** None shows what is open.
