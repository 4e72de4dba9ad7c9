# I11: lists are cut in silence

**Status:** fixed.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** 31 new shapes showed as "New (20)". A search for a function past the first 300 gave an empty table.

**Cause.** The center cuts both lists, and the page counts and filters what it got.

**Fix.** The center counts all new shapes, and the page says how many it lists. A profile comes with all its functions, which makes the answer larger.

**Tests.** `TestPagesCountAllNewShapes`, `TestAProfileHasAllItsFunctions`.
