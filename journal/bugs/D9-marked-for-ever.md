# D9: after a loss of disks and the leader, every window was marked

**Status:** fixed.

**Found by** an independent test of faults, run by a model.

**How it showed.** New windows said for good that data may be on nodes that were away. No command cleared that.

**Cause.** A lost segment was closed shorter than a cut had named it. Only the old leader's memory called that `Away`, so the new one neither cut it again nor dropped it. The old leader, for its part, dropped it with what was left unread.

**Fix.** A lost segment's length is what is left, under any leader. That much is cut again, and the segment is dropped once none of it is unread.

**Cost.** None.

**Tests.** `TestWhatIsLeftOfALostSegmentIsReadAndTheMarksEnd` in `internal/edge/leader`; the case `faults/marked_for_ever`.
