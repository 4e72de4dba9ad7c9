# Q12: "Split by" offers only the last window's keys

**Status:** fixed.

**Found by** an independent test of the UI's routes, run by a model.

**How it showed.** A key that every failed request of the range had was missing.

**Cause.** Keys were read from each region's last window.

**Fix.** They are read from all models that have the service, up to 120. Past that the page says that they are of a sample.

**Cost.** The route reads up to 120 models, where it read one or two for each region.

**Tests.** `TestByValueOffersEveryKeyAndSaysWhatItLeavesOut` in `internal/center/webui`. The first to show it was `pages/split_by_lacks_keys` in `test/cases`.
