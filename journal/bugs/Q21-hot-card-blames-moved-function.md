# Q21: "Function that got hot" blames a function that only moved

**Status:** open.

**Found by** an independent test of a user's work with the clients, run by a model.

**How it shows.** It read 0% → 36% for a function whose time was the same, and left out the one that took five times as long.

**Likely cause.** Names that end in a line number are not paired with their earlier ones.

**Tests.** `user/hot_card_blames_moved_function` in `test/cases`.
