# W1227: `RequestsFailNow` never fires for a region whose clock is over 30 s behind

**Status:** open. No fix has been tried.

**Found by** a model-run tester of live counts, remote write and paging.

**Promise.** The guide: `RequestsFailNow` "fires within 15 s of a failure". docs/internals/live.md: "wall clocks need not agree". journal/live-counts.md: "A minute's skew either way changes no rule's value".

**How it showed.** r1's clock is 40 s behind the center's. Every request of a service fails in r1 and r2. The shipped rule fires for r2 after 4 s, and never for r1. `tracefold_live_complete` is 1 and the answer has no warning, so `LiveCountsIncomplete` is silent too. The rule's baseline, `[4m] offset 30s`, has no value for r1. It differs from W216+: the ruler's and the center's clocks are right here.

**Runs.** `slow_region_blinds_live_rule`: 2 of 2 (40 s, and `--slow 60`). `--control`: both fire after 4 s. Only the edge's own process has another clock, and the script checks that it has.

**Cause, by reading.** `liveTable.byDelivery` (center/prom/live.go) takes a selector's time after its offset, so one with an offset of 20 s or more goes by ends, on the center's clock. `ends` then finds that tick to be at or past the region's `Due`, and `addRegion` returns before it adds any mark. The unit test of skew has no offset. W1229 has the same root.

**Tests.** `alerts/slow_region_blinds_live_rule` is expected to fail.
