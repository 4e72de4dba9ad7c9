# W20: a bad clock is named in the wrong window, or in none

**Status:** open. It was also reported as N6+.

**Found by** an independent test of a record of requests and answers, run by a model.

**How it shows.** `windows` named it in the window before the one that counted its span. 300 failures of 25 hours ago in a restored spool counted as new, with no mark.

**Likely cause.** `windows` copies the list of the window's own model, and second models are left out.

**Tests.** `record/bad_clock_wrong_window` and `restore/bad_clock_in_restored_spool` in `test/cases`.
