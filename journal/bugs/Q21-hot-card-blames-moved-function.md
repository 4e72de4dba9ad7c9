# Q21: "Function that got hot" blames a function that only moved

**Status:** fixed.

**Found by** an independent test of a user's work with the clients, run by a model.

**How it showed.** It read 0% → 36% for a function whose time was the same, and left out the one that took five times as long.

**Cause.** Names that end in a line number were not paired with their earlier ones.

**Fix.** A name's lines that are gone are paired with its new ones, in the card, the table and the flame graph.

**Tests.** `TestAFunctionThatMovedByALineIsTheSame` in `internal/center/webui`. The first to show it was `user/hot_card_blames_moved_function` in `test/cases`.
