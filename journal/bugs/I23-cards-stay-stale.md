# I23: cards kept their first answers on a fixed range that had filled

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** "None by itself clearly fails more" stood beside "This range is complete". It is what was left of I4.

**Cause.** Cards fetched again only for a region that was late.

**Fix.** They also do once a fixed range has been delivered whole.

**Cost.** None.

**Tests.** `TestCardsFollowAFixedRangeThatFillsOnTime` in `test`, which failed before.
