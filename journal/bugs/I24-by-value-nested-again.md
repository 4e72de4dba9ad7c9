# I24: By value doubled late requests, and hid those without a value

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** 800 requests with two server spans, sent a window late, showed as 1,600. With the key on both spans of 400 requests, 200 others that lacked it and failed were not shown. Both passed for exact.

**Cause.** The fix of [I18](I18-by-value-counts-nested.md) took the sums' nested spans from those without the key. It looked them up by window, where values are kept by model, and it took them whether they had the key or not.

**Fix.** Each model's own sums say which share of an operation's spans is nested, by status. Those spans are taken out with their values (`query/requestvalues.go`). The answer is exact where only one choice is possible, and otherwise says that it is not. It says so too if any request is [nested across models](I28-by-value-forgives-cut-requests.md).

**A second allowance.** A model also holds spans of the windows before and after its own, and its values were not kept by window. It counted whole if most of its spans were in the range, with no notice, and was left out with none if under a twentieth were.
So a minute with 1,030 spans of a value passed for exact with 1,000. The charts also drew late spans in their model's window.
Marking every model that the range divides was tried first. That is nearly every model of a busy service, so the notice would always have shown.
Since version 5 a model keeps values by window, and each window is now counted by itself (`query/valueparts.go`). Two cases still get the notice:
a model of an earlier release that has the service's spans for several windows, and requests that take their value from a nested span in such a model of any release, since that span may have ended in another window.

The comparison of failing values counted whole models in the same way, so it blamed a late burst's tenant in the wrong minute. It now reads the same windows (`TestAFailingValueIsBlamedInTheWindowOfItsSpans`).
Slow values are still those that a model found in all its windows.

**Cost.** One more small read for each model.

**Tests.** `TestValuesCountEachRequestOnceOrSayThatTheyCannot` and `TestValuesCountInTheirSpansOwnWindows` in `internal/center`, which failed before.
`TestValuesThatPassForExactAreRightInEveryWindow` draws nested, late and early requests at random. It runs 40 seeds, and passed once with 1,500.
