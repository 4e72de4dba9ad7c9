# G26: late spans cost a window its few values

**Status:** fixed. It was left by the fix of [G10](G10-flags-wrong.md).

**Found by** an independent test of that day's fixes, run by a model.

**How it showed.** A closed key had 90 values in a window, and each request also held late spans of two earlier windows. 33 to 54 of the values were kept, unflagged.

**Cause.** Intake counted new values for two windows, and refused any third in the same second, even the present one.

**Fix.** Further windows share a third count. A key whose spans' clocks are scattered may thus keep 160 more values a second.
All 90 are now regenerated. About six go to the late spans, since a model's spans share its counts.

**What is left.** The finder's script wants all 90 in their own window, and gets about 85. No value is lost, but a model counts values by row and not by window. To part them would take a class for each window, in the stored format and in every reader, which was not tried.
Late spans of a further window can use up the shared count, if they bring over 160 new values in a second. Their model then has over 100 values of the key, and promises only the frequent ones.

**Test.** `TestAWindowsFirstValuesAreKeptAmongLateSpans` in `internal/span/record` failed before.
