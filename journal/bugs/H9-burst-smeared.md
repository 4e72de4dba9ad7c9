# H9: a burst is smeared over its window

**Status:** fixed. Answers say so; times within a window are still drawn.

**Found by** a model, in the review that made the list of known bugs.

**How it showed.** All failures were in a window's first 20 s, and a search of its last 30 s found 200 of them, with no warning.

**Cause.** A range selects whole windows, whose times are drawn, and answers did not say so.

**Fix.** An export names each window that its range cuts, and a search warns if it returns a trace that lies only in such windows.
Most ranges cut a window, often where there are no spans, as one that starts with a test does. So a model keeps the first and last end of each window's spans, in about 12 bytes, and a range that holds both gets no warning.
For a model of an earlier release, any cut warns.

**Not done.** Keeping each tree's time would cost under a byte a tree, and give `regenerate` its bursts.

**Tests.** `TestASearchOfPartOfAWindowSaysSo` in `internal/center` failed before. `TestARangeIsDoubtedOnlyIfItCutsAmongAWindowsSpans` covers exports too.
