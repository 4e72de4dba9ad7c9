# L34: a gap in a recovered spool is blamed on the center

**Status:** fixed.

**Found by** an independent test of the fixes to commits, run by a model.

**How it showed.** A region with a spool lost its etcd data, and some of its nodes started late. Its windows then said that the center was restored from a backup, which it never was.

**Cause.** The region ships the models that it finds, so its old chain can skip a window. The ledger assumed that only a restore of the center causes such a gap.

**Fix.** An entry says that it was salvaged, and a gap before such an entry is put down to the region.

**Tests.** `TestAGapInARecoveredSpoolIsNotBlamedOnTheCenter` in `test/sim`.
