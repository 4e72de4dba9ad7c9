# K1511: in a flood, the load offered no more requests of spans than the region took profiles

**Status:** fixed.

**Found by** a model, in a profile and the counters of a flooded edge.

**How it showed.** `bench flood` was to offer 520,000 spans/s to an edge with a capacity of about 130,000. The edge took 120,000, and 190 of 220 profiles a second. Nearly all that it refused were profiles: the spans never came.

**Cause.** Spans and profiles shared the load's 2,048 places for requests in flight, and took turns at each place that came free. Refused profiles soon had all of them. Real profilers and span exporters share no queue.

**Fix.** Each has its own places. So a flood now has up to twice as many requests in flight, and the region gets the spans that the benchmark says it offers.
The earlier figures for floods by senders that retry were all measured with the shared places.

**Tests.** `TestRefusedProfilesDoNotHoldUpSpans` in `internal/tools/load`.
