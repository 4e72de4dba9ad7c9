# L197: JSON that holds no OTLP profiles is confirmed at their path

**Status:** fixed, before any release had OTLP profiles.

**Found by** an independent test on real processes, run by a model.

**How it showed.** Spans in JSON that were sent to `/v1development/profiles` got 200, and so did profiles inside `{"data": …}`. Nothing was stored. `/v1/traces` refuses the same mistakes.

**Cause.** OTLP ignores unknown fields, so both were empty requests.

**Fix.** A request without profiles gets 400 if it has an unknown array or object.

**Tests.** `TestWhatIsNoProfileIsNotAcknowledgedAsOne` in `internal/edge/intake` failed before.
