# Q1184: a steady call into a region that is cut off shows as new

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the UI, in Chromium, on 0ab53f81.

**How it showed.** With a region cut off or its edges stopped, Callers and Callees had a red "new 0/s → 20/s" for a steady call, and healthy callers gained "3.7% unanswered".

**Cause.** Probably this: a call that is not joined has a row without regions, and a joined one has a row for its pair of regions. Each row is compared with its own past, so the calls that wait for the missing region look new.

**Tests.** `TestOpenUIACallIntoACutRegionIsNotNew` in `test` is expected to fail. It runs only with `-open-ui-bugs`. It shows the new row, but not the unanswered share.
