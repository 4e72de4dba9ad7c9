# D11: a leader that is cut off from two edges keeps the lead

**Status:** open.

**Found by** an independent test of faults in a region, run by a model.

**How it shows.** All five edges were ready and acknowledging, and data was 207 s old after 210 s.

**Cause.** Segments that both hold can be neither measured nor closed, and the leader resigns only when most voters are silent (`edge/leader/step.go`).

**Tests.** Expected to fail: the script `faults/leader_cut_from_two` in `test/cases`.
