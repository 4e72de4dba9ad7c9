# L16: a forgotten resend with a bad clock counts twice, with no mark

**Status:** fixed.

**Found by** an independent test of a region's faults, run by a model.

**How it showed.** The span comes again through another Collector, or 22 minutes after a rebuild.

**Cause.** The region kept forgotten bad times by the hash of the whole resource, which is no part of what makes a duplicate. And after a rebuild, the center marked bad clocks for only 20 minutes.

**Fix.** The region keeps those times by service. Each entry also lists the times that its bad clocks showed, and the center marks any window that repeats one from before a rebuild or a restore, however late.

**Cost.** A window is now also marked if one host's bad clock shows a time that another host of that service showed in forgotten data, since nothing tells that from a resend. The center keeps 32 ranges of times, and not whose they were.

**Tests.** `TestABadClockThatIsResentWithAnotherResourceMarksItsWindow` in `test/sim`, `TestABadTimeFromBeforeARebuildMarksItsWindowHoweverLate` in `center/ledger`, and `region/bad_clock_resend_unmarked` in `test/cases`.
