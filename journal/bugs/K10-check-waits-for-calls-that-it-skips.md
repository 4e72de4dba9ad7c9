# K10: `check` waited five minutes for calls that it does not judge

**Status:** fixed.

**Found by** the first run of the test of the three minutes after a fault, which took 578 s where 300 were expected.

**How it showed.** After a full spool had coarsened some models, `tracefold check` sat out its whole `--wait`, and then passed.

**Cause.** It asks for a window's edges again while calls are missing and the answer says that some may be. A coarsened model's mark never goes, and neither do its missing calls, though the edges of flagged services are not judged.

**Fix.** It does not wait for those edges.

**Considered.** It could wait only for the mark `not joined yet`. But a late call can be unjoined before that mark shows (W128), so a sound run could then fail.

**Cost.** None.

**Tests.** `TestNoWaitForCallsThatAreNotJudged` in `internal/tools/check` failed without the fix.
