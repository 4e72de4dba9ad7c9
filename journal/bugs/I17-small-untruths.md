# I17: smaller untruths in the UI

**Status:** open.

**Found by** an independent test of the UI in a browser, run by a model; also a model's reading of this journal ([ui-changes](../ui-changes.md)).

**How it shows.** A search from 12 ms to 12 ms finds no span of 12 ms. A span with no start is "29987504 min" long. The Filter menu's counts ignore the operation and the role. The heat map says "0 spans" in a gap. "Find operations" filters after its box is gone. Call trees keep stale folds. Two outages read as one. The overview misses some canaries, and lists some innocent services.

**Cause.** A regenerated duration is only within 1.1% of the real one, and the search compares it exactly. The rest is not traced.

**Tests.** Expected to fail: `TestASearchByTheDurationShownFindsItsSpans` in `internal/center/webui`. No test shows all but the first.
