# D7: the center's joins stop for good

**Status:** open.

**Found by** an independent test of the center's storage, run by a model.

**How it shows.** After a cut of 30 s, 100 later calls between two other regions still showed as 0 after 190 s, while the center burned a core.

**Cause.** A finished step is dropped if the region's head has moved (`center/ledger/joins.go`), and the same work begins again.

**Tests.** Expected to fail: the scripts `center/joins_never_commit` and `center/joins_never_commit_after_cut` in `test/cases`.
