# G26: late spans cost a window its few values

**Status:** fixed for late spans that are few. It was left by the fix of [G10](G10-flags-wrong.md).

**Found by** an independent test of that day's fixes, run by a model.

**How it showed.** A closed key had 90 values in a window, and each request also held late spans of two earlier windows. 33 to 54 of the values were kept, unflagged.

**Cause.** Intake counted new values for two windows, and refused any third in the same second, even the present one.

**Fix.** Further windows share a third count. A key whose spans' clocks are scattered may thus keep 160 more values a second.
All 90 are now regenerated. About six go to the late spans, since a model's spans share its counts.

**What is left.** Late spans of a further window can use up the shared count, if they bring over 160 new values in a second. No test shows that.

**Test.** `TestAWindowsFirstValuesAreKeptAmongLateSpans` in `internal/span/record` failed before.
