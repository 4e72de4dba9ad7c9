# L1006: a restored region loses spans that are on its disks, if the center keeps under ten minutes of sums

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the core, who recorded clients under faults, on 0ab53f81.

**How bad.** A loss, in marked windows. It takes a restore of the region, and a center with a short history. By center.md, an 8 GiB disk holds 7 minutes of twelve full regions. Release 1672ed94 lost the same spans in one trial.

**How it showed.** The center keeps 70 s. The region is copied in a grace, commits that window, and is put back. A service whose clock is 35 s fast then has 75 of its 200 spans in one window. All 200 were acknowledged before the copy. With the usual retention all count.

**Promise.** L30 says that only models whose segments have gone are left. By recovery.md the center guesses only for data that arrived before an expired model was applied, and this data came a minute later.

**Cause, by reading.** `coveredSince` in `internal/center/ledger/verdicts.go` adds `span.MaxEarly` to the horizon. With under ten minutes of history that time is always in the future, so no model is ever `comparable`.
The center then guesses by writers, and lets the new model take the place of the old ones' early spans. But the new model does not have those spans.

**Runs.** `short_history_loses_restored_spans`. It showed in 4 of 4 runs, and in 1 of 3 without the late spans.

**Tests.** `core/short_history_loses_restored_spans` is expected to fail.
