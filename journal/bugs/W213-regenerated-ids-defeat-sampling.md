# W213: regenerated ids defeat sampling, and contradict their own thresholds

**Status:** fixed.

**Found by** a model's reading of what OpenTelemetry's samplers rely on.

**How it showed.** A sampler at 50% kept all 400 traces of a model, or none. All 100 spans that stated `ot=th:ffc` had a randomness below that threshold, which the Collector's sampler takes for corrupt.

**Cause.** Without `ot=rv:`, a trace's randomness is the last 56 bits of its id. A regenerated id has its model's number there.

**Fix.** Every regenerated span states `rv`: a hash of the trace's id, spread evenly between the highest threshold of the trace's spans and 2^56. An export of one region takes that threshold from the whole trace.
A span with a threshold also gets the flag "sampled", without which the threshold is not valid. A threshold that is no hexadecimal number is left out.

| Option | Verdict |
|---|---|
| Scramble the ids | Costs no bytes, but changes every stored link to a trace, and still needs `rv` for sampled traces |
| **State `rv`** | Chosen. Ids stay as they were |

**Cost.** 36 bytes a span in JSON. That is at most 14% of what the four public captures regenerate.

**What is left.** If a piece with a higher threshold joins a trace later, the trace's `rv` changes.

**Tests.** `TestRegeneratedTracesCanBeSampledAgain` in `internal/model/regen` fails on 1672ed94.
