# W1132: an eightfold slowdown is missing from a service's changes over all regions

**Status:** open. No fix has been tried.

**Found by** a model that deployed the system by its guide, and spent a day on call, on 0ab53f81.

**How bad.** Wrong answer, in plain use. It depends on the exact durations: seven made-up or rounded series did not show it.

**How it showed.** A callee got a little slower, and three minutes later much slower. The caller's p75 went from 37 to 310 ms in both regions. Asked about the first region alone, `changes` lists that step. Asked about both, it lists only "p75 37 ms → 68 ms", from two minutes earlier.

**Promise.** `ui.md` says that trouble which gets worse in a step is listed again from the step.

**Cause.** Probably `changesOf` in `center/analysis/grouping.go`, which groups one region's step with the other's slighter change.

**Runs.** `step_lost_among_regions`, which replays the recorded durations in the JSON file beside it.

**Tests.** `newcomer/step_lost_among_regions` is expected to fail.
