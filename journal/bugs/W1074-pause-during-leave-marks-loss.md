# W1074: if an edge is paused while two others leave, history is marked for good as having lost acknowledged data

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the operator's tools, on 0ab53f81.

**How bad.** A false mark on every earlier window of the run, which by W252 reaches back a day. The counts stay exact. It takes one ordinary fault during `leave`, as when the chart's `replicas` is lowered by two or more.

**Promise.** A node that `leave` lets go takes nothing with it, and one edge that pauses marks no window.

**Cause.** The edge wakes with its old list of members, and `writer.addSpare` registers a segment with two holders that have left. Neither ever began a copy. `record.ackedAtMost` in `edge/segment/record.go` takes any holder that does not answer as unbounded, even one that is not in `Started`. So `mend.close` logs "acknowledged data may be lost", with `kept=0`, and closes the segment as lost. The leader also holds a seal for about 10 s.

**Runs.** `pause_during_leave_marks_loss`, 5 of 5 runs, after one to five tries. A killed edge in place of a paused one did not show it in four tries.

**Tests.** `upkeep/pause_during_leave_marks_loss` is expected to fail.
