# D1092: with twelve regions, the asks for missing parents outgrow the link, and the service graph falls behind without end

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the system's limits, on 0ab53f81.

**How bad.** Broken promise, with a mark. Plain use is enough: requests from browsers or phones that send a `traceparent` and no spans.

**How it showed.** Twelve regions each send models that take 36% of their links, and none is coarsened. Counts stay 19 s old, but joins fall behind by nearly a second each second.
After four minutes the graph had 120 of the 600 calls between regions that were over three minutes old, and it says `not-joined-yet`. With models at 22% of the link, which is within their planned quarter, joins were 200 s behind after 280 s.
The links were 128 and 512 kbit/s. By proportion, 20 Mbit/s is passed at under 39,000 such requests a second in each region, which is 8% of the design's spans.

**Promise.** "Fresh": while the link is up, data is at most three minutes old.

**Cause, by reading.** Each region fetches the asks of all regions (`answerer.fetch` in `link/answer.go`), so that direction carries twelve regions' keys. A plan bounds only what a model takes on the way to the center, and nothing thins or bounds the asks.

**Runs.** `asks_outgrow_the_link`: 2 runs of 2. Its control takes seven minutes.

**Tests.** `extremes/asks_outgrow_the_link` is expected to fail.
