# I17: smaller untruths in the UI

**Status:** partly fixed.

**Found by** an independent test of the UI in a browser, run by a model; also a model's reading of this journal ([ui-changes](../ui-changes.md)).

**Canaries.** A value was only looked for once its service's own errors had risen, so a canary with under 1% of the requests could fail for any time unlisted, above all when filtered to one region (from I6).
The smallest table of the sums now tells versions apart, and each version is judged by its own series, with the evidence that any value needs. That costs a row for each further version in that table,
and a second copy of its histogram in the overview's read. Sums that are already stored lack it, and are judged as before.

**What is open.** A canary that differs only by an attribute, such as its pod, still needs its service to move: to follow every value of every service would read every model.
And among thousands of services chance alone lists a few. Higher thresholds trade those for missed incidents; [ui-changes](../ui-changes.md) has the trials, and none was changed.

**Mended.** A real span with no start was "29987504 min" long; real traces now take their times as an edge does (`TestARealSpanWithNoStartHasNoDuration`). A search from 12 ms to 12 ms found no span of 12 ms, as a regenerated duration is anywhere in its bucket. A range that narrow now takes whole buckets (`TestASearchByTheDurationShownFindsItsSpans`, which failed before). The Filter menu's counts ignored the operation and the role (`TestPagesLinkToWhatWasClicked`). The heat map said "0 spans" in a gap, "Find operations" filtered after its box was gone, call trees kept stale folds, and two outages read as one (`test/small_pages_test.go`).

**Tests.** `TestACanaryIsListedThoughItsServiceHardlyMoves`, which failed before. `TestACanaryThatHasNoVersionOfItsOwnIsListed` is expected to fail. Only `-bench Alarms` shows innocent services, as that takes thousands.
