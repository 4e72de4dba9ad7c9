# I11: lists are cut in silence

**Status:** open.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** 31 new shapes showed as "New (20)". A search for a function past the first 300 gave an empty table.

**Cause.** The center cuts both lists, and the page counts and filters what it got.

**Tests.** Expected to fail: `TestPagesCountAllNewShapes` in `test`. No test shows the functions.
