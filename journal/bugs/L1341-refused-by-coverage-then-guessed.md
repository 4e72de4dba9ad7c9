# L1341: a model that reads a refused one again can be judged by writers, and lose fresh late spans

**Status:** partly fixed: the fix of [L1006](L1006-short-history-loses-restored-spans.md), which made it usual, is undone. It can still happen when history first expires, and perhaps at a fold.

**Found by** a model-run tester of that fix.

**How it showed.** The center kept 70 s, and one service's spans came 20 s late. After a cut of 53 s and a restore of the region, one window had 0 of about 155 late spans that were acknowledged after the restore. It was marked `model-refused`.
With L1006's fix that was so in 7 runs of 7, and without it in 0 of 3. With a shorter lead-in, the build without it showed the same in 1 run of 3, probably as nothing had expired yet when the recovery began.

**Cause,** from the logs and by reading. Whether coverage can judge a model changes with expiry, also in the middle of a recovery.
The first models are judged by coverage and refused, so the region reads their segments again, with fresh data, into one model. Meanwhile a window expires. The center then guesses by writers that this model replays, and it adds nothing to the windows before the break.

**What a fix needs.** A model that reads a refused one again must be judged as that one was, or the region must keep fresh late spans apart there too.

**Tests.** None shows what is left, whose moment the script cannot choose. `core/refused_by_coverage_then_guessed` fails with L1006's fix, and must pass.
