# U9: two cards gave two figures for one change

**Status:** fixed.

**How it showed.** With a region and an operation chosen, one card had p75 going from 6.98 to 18.1 ms, and the next from 7.29 to 17.7.

**Cause.** The first was the median of single windows in the worst region, over the whole change. The second added up the page's two ranges, and lagged by up to five minutes.

**Fix.** A change's figures are worked out again from the page's two ranges, with the tables' code (`webui/restate.go`). The range ends with what is delivered, so a window that arrives between two requests cannot part them.
A figure that healthy regions would dilute stays that of the worst region, and names it. A change of traffic keeps its latest rate if the range's mean is far from that.

**Tests.** `TestAChangeHasTheFiguresOfItsTables`. On 732badbd, each fails.
