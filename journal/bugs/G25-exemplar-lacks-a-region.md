# G25: an exemplar lacked a region's spans, and had no note

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** A trace failed in two regions, and one's part was too large for its link. Three of six exemplars had 2 of 103 spans, and passed for whole.

**Cause.** The region's own pick overwrote the mark that another had chosen the trace, so dropping it left no lapse.

**Fix.** The marks are merged, as the kinds were.

**Cost.** None.

**Tests.** `TestDroppingAnExemplarThatAnotherRegionChoseTooLeavesALapse` in `internal/edge/supply`. It uses a new function, so what failed before is the finder's script.
