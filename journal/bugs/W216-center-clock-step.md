# W216: a step of the center's clock dates windows in the future

**Status:** fixed.

**Found by** a test on separate machines, run by a model.

**How it showed.** The center's clock was 5 minutes ahead for 100 s. Six windows then had the same future `applied_at`, so `check` gave an age of 384 s. Counts were exact. No node logged that its clock was off.

**Cause.** The center believed its nodes' clocks at once, and a window's date is never before that of the window before.
By reading, joins had the opposite fault: their dates went back with the clock, and a rule reads only those that are later than the last that it saw.

**Fix.** Heartbeats carry the region's time, and the center follows a step only if that bears it out ([the options](../center-time.md)). The dates of joins rise as those of windows do.
Every node logs while its own clock is over 30 s from its group's time, and the center while its time is that far from a region's.

**Cost.** A heartbeat is a few bytes longer. A region of an earlier release sends no time, so it is no witness.

**Tests.** `TestWindowsAreDatedRightWhileTheCentersClocksAreWrong` in `internal/center`. Five of its six cases fail if the regions send no time. `TestAWatchLogsAWrongClockOnceAndItsReturn` in `internal/base/clock`, and `TestJoinsAreDatedInOrderThoughTheClockGoesBack` in `internal/center/ledger`.
