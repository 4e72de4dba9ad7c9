# Q71: the usual error rate included the culprit's own failures

**Status:** fixed.

**Found by** an on-call trial of the UI, run by a model.

**How it showed.** A card read "38.4% fail, against 13%", where the other requests failed 0.21%.

**Cause.** The usual rate was that of all spans of the value's operations.

**Fix.** It is that of the other spans, over the whole range as [Q11](Q11-usual-rate-of-own-windows.md) requires.

**Tests.** `TestAValueIsComparedWithTheOthers` and `TestADrawnIncidentHasItsCauseAndItsStart` in `internal/center/analysis` failed before.
