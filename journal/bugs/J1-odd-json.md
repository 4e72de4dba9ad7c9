# J1: one odd JSON value cost its batch

**Status:** fixed.

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** An undefined enum name or a `null` in an array got 400 for 100 spans. A push with URL-safe or unpadded base64 was refused.

**Cause.** The converter failed on both, and the push had a base64 reader of its own.

**Fix.** An undefined name is zero, as an undefined number is. A `null` element is left out. Both readers share `otlpfile.AppendBase64`.

**Cost.** None measured.

**Considered, or wrong at first.** Taking every unknown name as zero would turn `"code": "ERROR"` from a refusal into a silent success. So a name's last word is taken too.

**Found in the fix,** by an independent test of it, run by a model. `StatusCode.ERROR` and early OTLP's names, such as `STATUS_CODE_DEADLINE_EXCEEDED`, then counted as successes. They are now errors.

**Tests.** `TestOneOddValueInJSONCostsNoSpan` and `TestAPushTakesAnyBase64` in `internal/edge/intake`; the cases `clients/json_odd_value_costs_batch` and `clients/push_json_base64`.
