# W20: a bad clock was named in the wrong window, or in none

**Status:** fixed. It was also reported as N6+.

**Found by** an independent test of a record of requests and answers, run by a model.

**How it showed.** `windows` named it in the window before the one that counted its span. 300 failures of 25 hours ago in a restored spool counted as new, with no mark.

**Cause.** `windows` copied the list of the window's own model, and second models were left out.

**Fix.** A model's entry says which windows count data with bad clocks, and `windows` names the model's services in those. Second models count too.

**Cost.** A field in the entry and in the ledger's record. A model of an earlier release names its services in every window that it has data for. So can one with several such services, among the windows that any of them has.

**Tests.** `TestABadClockIsNamedInTheWindowThatCountsIt` in `test/sim`, and `record/bad_clock_wrong_window` and `restore/bad_clock_in_restored_spool` in `test/cases`.
