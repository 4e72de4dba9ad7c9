# Q1185: with no fault, a steady call into another region now and then shows as new

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the UI, in Chromium, on 0ab53f81.

**How it showed.** In 22 of 60 looks at the last minute, with 5 s windows, Callees had an extra row "new 0/s → 2.22/s", under "This range is complete".

**Cause.** Probably that of [Q1184](Q1184-call-to-cut-region-is-new.md), for a newest window that is applied before its calls are joined. It did not show while one region's newest window had merely not come.

**Tests.** `pages/newest_window_is_a_new_call` in `test/cases` may fail.
