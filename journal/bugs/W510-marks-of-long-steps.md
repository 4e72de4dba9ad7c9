# W510: a mark on a long step covered only its first window

**Status:** fixed, before any release had it.

**Found by** an independent test that compared an overloaded minute's marks before and after it was added up.

**How it showed.** A region only counted half its traces at 23:34. Once only steps of ten minutes were kept, answers by window put `counted-only` and `keys-given-up` on 23:30 to 23:31, and none on 23:34.
The other region's `other-end-counted` went the same way.

**Cause.** A mark that comes from rows of sums ended one window, or one of the query's steps, after its point. A stored step counts at its start, and may be far longer than either.

**Fix.** Such a mark ends with the stored step in which its point does. That holds for all of them, including `folded` and the one for dimensions that cannot be judged.

**Test.** `TestAMinuteKeepsItsMarksAsItsStepsGrow` in `internal/center/query`.
