# W101: a rule can still read a window twice

**Status:** open. It is what the fix of [V17](V17-rule-sees-burst-twice.md) left.

**Found by** the test of that fix, written by a model.

**How it shows.** A delivery took 3 s longer, and a rule ran in those seconds. It read the window before once more, so its runs added up to 6 failures for 3.

**Cause.** A run that finds nothing new repeats the last range. Any other answer would make steady traffic dip, which the same promise rules out, so no answer keeps both.
Two rarer causes could be fixed. A record's joins are one file, so those that a run had come again if more are filed on that record. And a `rate` is the mean of every window that had a join since the last run.

**Tests.** `TestARunThatFindsNothingNewRepeatsNothing` in `internal/center`.
