# W251: an outage that refuses stray late spans leaves their windows unmarked

**Status:** open.

**Found by** a model's test of the fix of [W103](W103-outage-and-quiet-late-service.md).

**How it shows.** If an outage turns away a few stray late spans, or spans whose lateness began with it, their windows show as complete. None of those spans was acknowledged.

**What was tried.** Marking every window that a stray span could be of marked all of about 125 sound windows after an outage of 3 s, and was undone ([W240](W240-outage-marks-sound-windows.md)).

**Tests.** None yet that is expected to fail.
