# H20: samples are dealt between profiles of different periods

**Status:** open. It is what is left of [H11](H11-idle-samples-dealt.md), and both releases have it.

**Found by** an independent test of that day's fixes, run by a model.

**How it shows.** Two pods of one service and version sample at 10 Hz and 100 Hz. Their 100 samples in `a` and 1,000 in `b` are answered as 550 and 550. The time and the total of samples are right.

**Cause.** Whether samples go by time is judged within one profile, and a series' `Key` has no period. A fix needs the period in the stored key, with a bound on how many are kept apart. None was tried.

**Test.** `TestProfilesOfTwoPeriodsKeepTheirOwnSamples` in `internal/model/stacks` is expected to fail.
