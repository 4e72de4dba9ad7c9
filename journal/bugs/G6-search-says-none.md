# G6: a search wrongly says that there is no match

**Status:** open.

**Found by** an independent test of the center's answers, run by a model.

**How it shows.** A callee's clock was 5 minutes ahead, and none of 200 traces was found. Of a customer's 20 late spans, 19 were found in a window that had none.

**Cause.** A key that models do not keep is taken as absent (`model/values/search.go`). A trace with a span past the last window is dropped in silence. A model's windows share their values.

**Tests.** Expected to fail: the scripts `answers/search_unmodelled_tag`, `answers/search_early_clock` and `answers/search_late_values` in `test/cases`. No test shows `service.name`.
