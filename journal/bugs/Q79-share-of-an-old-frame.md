# Q79: a flame graph gave a frame 132.2%

**Status:** fixed.

**Found by** an independent test of the pages in a browser, run by a model.

**How it showed.** A frame was hovered, and then a version was chosen. The line above the graph divided the old frame's time by the new profile's.

**Cause.** The page kept the hovered frame itself, which belonged to the old answer.

**Fix.** It keeps a hash of the frame's stack, and looks that up in the profile that is drawn. The same hash puts the zoom into the URL, where a stack of 500 names would not fit, and lets the keyboard move between frames. A waterfall likewise forgets its folds, which are row numbers, when its trace gains spans.

**Tests.** `TestAFlameGraphFollowsTheKeyboardItsURLAndItsData` in `test` failed before.
