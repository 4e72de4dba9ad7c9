# W32: a late caller's latency can be that of another callee

**Status:** fixed.

**Found by** the test that was written for [W7](W7-latency-of-another-callee.md).

**How it shows.** One operation calls a service and an outside host. If its client spans come after their servers in the same region, the service's edge gets some of the host's durations, with no flag.

**Cause.** An anchor that a fragment waits for is in the model and not in the reserve, and a model's links have no durations. Nor has the anchor of an attempt's internal span. The first needs a new version of the model.

A second cause hid behind it. The center overwrote an anchor's duration with zero before it dealt the nearest one, so a joined call always got the shortest. That passed W7's test, whose outside host is the slower.

**Fix.** Version 6 of the model keeps the duration of each open client's anchor, and an attempt's anchor has that of its client. A client at the top of a fragment ships its anchor with the model. The decks record which durations have been dealt.

**Cost.** A number for each such anchor in a model. Its bytes were not measured.

**Tests.** The three renderings of an outside host beside a service in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
