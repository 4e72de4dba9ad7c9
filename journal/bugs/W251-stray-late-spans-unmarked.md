# W251: an outage that refuses stray late spans leaves their windows unmarked

**Status:** open. No fix can exist that spares the sound windows.

**Found by** a model's test of the fix of [W103](W103-outage-and-quiet-late-service.md).

**How it shows.** If an outage turns away a few stray late spans, or spans whose lateness began with it, their windows show as complete. None of those spans was acknowledged.

**What was tried.** Marking every window that a stray span could be of marked all of about 125 sound windows after an outage of 3 s, and was undone ([W240](W240-outage-marks-sound-windows.md)).

**Why no other fix can exist.** A region that is down reads no request, so it stores the same bytes whether or not a stray span was sent to it. It can only mark every window of the last day, or none.

**Tests.** None can show it, since `TestAnOutageMarksTheWindowsThatAModelUsuallyAddsTo` wants no mark for the same stored data.
