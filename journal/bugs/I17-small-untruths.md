# I17: smaller untruths in the UI

**Status:** open.

**Found by** an independent test of the UI in a browser, run by a model; also a model's reading of this journal ([ui-changes](../ui-changes.md)).

**How it shows.** A search from 12 ms to 12 ms finds no span of 12 ms. A span with no start is "29987504 min" long. The overview misses some canaries, and lists some innocent services. Filtered to one region, the demo's canary can be "No clear change" (from I6).

**Cause.** A regenerated duration is only within 1.1% of the real one, and the search compares it exactly. The rest is not traced.

**Mended.** The Filter menu's counts ignored the operation and the role (`TestPagesLinkToWhatWasClicked`). These have no test: the heat map said "0 spans" in a gap, "Find operations" filtered after its box was gone, call trees kept stale folds, and two outages read as one.

**Tests.** Expected to fail: `TestASearchByTheDurationShownFindsItsSpans` in `internal/center/webui`. No test shows all but the first.
