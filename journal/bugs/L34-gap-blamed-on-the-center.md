# L34: a gap in a recovered spool is blamed on the center

**Status:** open.

**Found by** an independent test of the fixes to commits, run by a model.

**How it shows.** A region with a spool loses its etcd data, and some of its nodes start late. Its windows then say that the center was restored from a backup, which it never was.

**Likely cause.** The region ships the models that it finds, so its old chain skips a window. The ledger assumes that only a restore of the center can cause such a gap.

**Tests.** `TestAGapInARecoveredSpoolIsNotBlamedOnTheCenter` in `test/sim`.
