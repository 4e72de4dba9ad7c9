# I7+: windows whose late spans an outage refused show as complete

**Status:** fixed. It is what the fix of [I7](I7-late-after-outage.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** Two windows read 0 with no mark, while four that lacked nothing were marked. No acknowledged span was lost.

**Cause.** An outage marked its own windows, and not those whose spans usually come in it.

**Fix.** When the center books an outage or a push-back, it looks at the region's last whole models. For each lateness at which each of three had ten spans, it marks the windows that far before the outage (`ledger/outages.go`).

**Cost.** Like the outage's own mark, that one is on the whole region, and stays if the senders send everything again.

**What it left.** [W103](W103-outage-and-quiet-late-service.md), whose fix replaced this rule.

**Tests.** `TestAnOutageMarksTheWindowsWhoseLateSpansItTurnedAway` in `internal/center`, which failed before, and `remainders/outage_refuses_late_spans` in `test/cases`. The audit requires an outage after each such mark.
