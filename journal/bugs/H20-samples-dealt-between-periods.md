# H20: samples were dealt between profiles of different periods

**Status:** fixed. It was what was left of [H11](H11-idle-samples-dealt.md), and both releases have it.

**Found by** an independent test of that day's fixes, run by a model.

**How it showed.** Two pods of one service and version sample at 10 Hz and 100 Hz. Their 100 samples in `a` and 1,000 in `b` were answered as 550 and 550. The time and the total of samples were right.

**Cause.** Whether samples go by time was judged within one profile, and not where profiles are added up. The center had the same fault for periods that are no whole number of nanoseconds.

**Fix.** A sum takes whole only the series whose samples are as long as its first, within 0.05%. Any other goes in as a tree of time and a tree of samples, as in H11.
We had thought that the stored key needed the period. This way any number of periods take three trees, and no format changes.

**Cost.** Such a service's stacks take up to three times the bytes. Samples that an earlier release mixed within one window stay mixed.

**Tests.** `TestProfilesOfTwoPeriodsKeepTheirOwnSamples` and `TestSamplesStayWithTheirStacksWhateverIsAddedUp` in `internal/model/stacks` failed before.
