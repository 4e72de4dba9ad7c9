# Q20: sampled spans give a value three different error rates

**Status:** open.

**Found by** an independent test of the UI's routes, run by a model.

**How it shows.** By value had 25% for 33.3%, and a card 50% for 41.8%.

**Likely cause.** By value rounds each model's weighted counts. The card weighs windows by the spans received.

**Tests.** `pages/sampled_error_rates` in `test/cases`.
