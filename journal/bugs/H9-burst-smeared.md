# H9: a burst is smeared over its window

**Status:** open.

**Found by** a model, in the review that made the list of known bugs.

**How it shows.** All failures are in a window's first 20 s, and a search of its last 30 s finds 200 of them, with no warning.

**Cause.** Times within a window are drawn, and answers do not say so.

**Tests.** Expected to fail: `TestABurstStaysInItsPartOfTheWindow` in `internal/center`.
