# Q32: a flame graph and two lists were cut in silence

**Status:** fixed.

**Found by** a model's reading of the pages, after the fix of W44.

**How it showed.** For a version that a model had folded, the flame graph said that there were no such profiles. The overview's changes and the ranked attribute values stopped at 100 without saying so.

**Cause.** Only the download of a profile read the flags of its windows, and the tables did not know of the limit.

**Fix.** The page of profiles has a notice if its range's stacks were coarsened. A full list says that there may be more.

**Tests.** `TestPagesSayWhatTheirFiguresLeaveOut` in `test`, in a browser.
