# H15: after a cut, rules read steady calls as many times as many

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** 100 calls a window read as 500, twice, after a cut of five windows. An alert on failed calls would fire after every cut.

**Cause.** The joins of all those windows are filed on one record, and a rule took them for that model's late spans.

**Fix.** A rule's range reaches back over the windows that waited for another region until one of its models was the newest (`joinedBy`). Their calls count in their own windows.

**Cost.** None.

**Considered.** Reaching back to the oldest window that any join touched would let one span that is an hour late spread a burst over an hour.

**Tests.** `TestCallsStaySteadyAfterACut` in `internal/center`, which failed before.
