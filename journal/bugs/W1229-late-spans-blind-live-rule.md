# W1229: at the center, the shipped live rules are late or blind for a service whose spans come late

**Status:** open. No fix has been tried.

**Found by** a model-run tester of live counts, remote write and paging.

**Promise.** docs/reference/live.md: a rule counts what was acknowledged, "so steady traffic reads as steady, and a failure shows at once even behind a tail sampler", up to 2 minutes late. The guide: the rules fire within 15 s.

**How it showed.** Plain use. A service's spans come 90 s late, and its latency goes from 10 ms to 1 s. `RequestsSlowNow` never fires at the center. Its twin fires after 10 s.

`RequestsFailNow` suffers too while the center has only a few minutes of live counts. Two minutes after a lone center's restart, it never fired (in 70 s) for a service that was 100 s late and failed every request, and took 22 s for one that was 60 s late and failed a quarter. In the same run, a real Prometheus fired all of those in 8 to 13 s with the same file: both rules from a scrape, and that on failures from remote write. That was one run.

**Runs.** `late_spans_blind_live_rule`: 2 of 2. `--control`: both fire after 10 s.

**Cause, by reading.** A selector with an offset of 20 s or more goes by ends (`liveTable.byDelivery` in center/prom/live.go), and the one without by delivery. So a late service's baseline, `[2m] offset 1m`, already has the very requests that the rule compares with it. W1227 has the same root.

**Tests.** `alerts/late_spans_blind_live_rule` is expected to fail.
