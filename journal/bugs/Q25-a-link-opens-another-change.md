# Q25: the link to a change opens another with the same start

**Status:** fixed.

**Found by** an independent test of the fixes to the UI, run by a model.

**How it showed.** A service began to fail in r1 and to be slow in r2 in one window. The links to the second change opened the first.

**Cause.** The fix of Q5 made two changes of these, and a link names a change by its start alone.

**Fix.** Such a link also selects the change's regions.

**Tests.** `TestPagesOpenEachOfTwoTroublesThatBeganTogether` in `test`.
