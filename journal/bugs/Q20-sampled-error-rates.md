# Q20: sampled spans give a value three different error rates

**Status:** fixed.

**Found by** an independent test of the UI's routes, run by a model.

**How it showed.** By value had 25% for 33.3%, and a card 50% for 41.8%.

**Cause.** Each model's weighted counts were rounded before they were added. The card weighted windows by the spans received.

**Fix.** A region's counts are rounded once, after they are added. The card weights windows by the spans that they stand for.

**Tests.** `TestASampledValuesErrorRateIsWeightedAndRoundedOnce` in `internal/center/webui`. The first to show it was `pages/sampled_error_rates` in `test/cases`.
