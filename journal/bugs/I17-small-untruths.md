# I17: smaller untruths in the UI

**Status:** fixed.

**Found by** an independent test of the UI in a browser, run by a model; also a model's reading of this journal ([ui-changes](../ui-changes.md)).

**Canaries.** A value was only looked for once its service's own errors had risen, so a canary with under 1% of the requests could fail for any time unlisted, above all when filtered to one region (from I6).
The first fix had the smallest table of the sums tell versions apart, and judged each version by its own series. A canary that differs only by another attribute, such as its pod, was still missed.

Now the center lists each service's likeliest failing values when it applies a model, in the table `Suspects` of the sums. A value that keeps being listed is read from the models and judged as a version is.
[ui-onsets](../ui-onsets.md) has the options and the cost.

**Innocent services** are no bug, since every test of thousands of series has false alarms. That is now among the limits in `docs/reference/ui.md`.

**Mended.** A real span with no start was "29987504 min" long; real traces now take their times as an edge does (`TestARealSpanWithNoStartHasNoDuration`). A search from 12 ms to 12 ms found no span of 12 ms, as a regenerated duration is anywhere in its bucket. A range that narrow now takes whole buckets (`TestASearchByTheDurationShownFindsItsSpans`, which failed before). The Filter menu's counts ignored the operation and the role (`TestPagesLinkToWhatWasClicked`). The heat map said "0 spans" in a gap, "Find operations" filtered after its box was gone, call trees kept stale folds, and two outages read as one (`test/small_pages_test.go`).

**Tests.** `TestACanaryIsListedThoughItsServiceHardlyMoves`, which failed before. So did `TestACanaryThatHasNoVersionOfItsOwnIsListed`. Only `-bench Alarms` shows innocent services, as that takes thousands.
