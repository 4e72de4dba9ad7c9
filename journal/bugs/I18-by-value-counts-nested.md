# I18: By value doubled the requests, and invented a row for no value

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** 800 requests with two server spans each showed as 1,600, with 800 under "(none)". It came with the fix of I10.

**Cause.** Values do not say which spans are nested, so the span without the key counted as a request without it.

**Fix.** The nested spans, which the sums count, are taken from those that lack the key.

**Cost.** None.

**Left as it is.** Attributes gives shares of spans. This fix was too blunt, and was replaced: see I24.

**Tests.** `TestValuesCountBesideAnotherServicesBacklogAndOncePerRequest` in `internal/center`, which failed before.
