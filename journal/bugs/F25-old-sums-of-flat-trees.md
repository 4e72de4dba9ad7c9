# F25: an earlier center's sums of flat trees were wrong, with no flag

**Status:** fixed: what the sums cannot tell is flagged. It is what the fix of [F3](F3-services-under-a-flat-gateway.md) missed.

**Found by** a model's reading of the code, while [G37](G37-old-models-lost-keys.md) was fixed.

**How it showed.** In a center's data from 2416ff7, `orders` under a flat gateway served 4 requests for 2, and its calls to `stock` had a p50 of 0. Neither was flagged, nor were the gateway's own doubled requests.

**Cause.** That center took no flat span for nested, and gave the calls of flat spans no durations. F3 changed how sums are made, and stored ones are not made again.

**Fix.** In a step with such a center's flag `rare shapes` or `joins of cut trees`, calls with fewer durations than their count are flagged, with an error of 100% (`query/oldflat.go`).
A service has flat spans if it has that flag, or is an end of such a call. Its requests served are flagged unless they equal the calls that it got. Roll-ups keep which flags are an earlier center's.

**Cost.** A service with flat spans that also starts traces is flagged even if none was nested: the sums do not tell a root from a nested span.
Nested spans pass unflagged if just as many calls reached the service in no server or consumer span.
A query of calls or of requests served over a coarsened range reads the flags of its roll-ups and old windows, and where they have such a flag, calls too. That time was not measured.

**Wrong at first.** Old models from a spool were suspected too. Today's center makes their sums, which are right in the test and gain no flag.

**Tests.** `TestWhatAnOldCenterCountedFlatIsRightOrFlagged` in `internal/center/query`, which failed before. It has models and a center's data from 2416ff7, whose shard was made to count as full for some trees.
