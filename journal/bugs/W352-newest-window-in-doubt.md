# W352: an ordinary edge was in doubt while the window of its clients was still to come

**Status:** fixed. No release had it.

**Found by** an independent test of the [exact counts](../exact-counts.md), run by a model.

**How it showed.** Clients read their responses for long, and so ended in the window after their servers'. A rule's run warned that calls "may count twice". A window later the same range had no doubt.

**Cause.** The clients had come in the model of their servers, as early spans. The doubt looked at the window after the range only once that was delivered, which it never is for a rule.

**Fix.** That window's early spans are read at once (`Region.EarlyPieces`).

**What is left.** Clients that end over a window after their servers are still missed, so a burst of those has the doubt in a range that ends before them.

**Tests.** `TestCallsThatStraddleARangeRaiseNoDoubt` in `internal/center`.
