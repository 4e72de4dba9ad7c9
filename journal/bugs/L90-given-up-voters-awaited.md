# L90: a region waits for voters that the operator has given up

**Status:** fixed. The fix of [L33](L33-fingerprints-return-after-their-segments.md) caused it, and no release had it.

**Found by** an independent test of the fixes for recoveries, run by a model.

**How it showed.** Two of three edges were gone, and so was the survivor's etcd data. `stop-waiting --remove` said to forget the two, but `forget` knew no such nodes. The survivor's unsealed spans stayed uncounted, and every new window said that data was away.

**Cause.** Recovered segments wait for as many edges as the region once had, and only `declare-lost` ended that wait.

**Fix.** `forget` takes a voter that was given up, even if etcd has no record of it. The region then waits for one edge fewer. Absent edges that were no voters still need `declare-lost`, as nothing remembers their names.

**Tests.** `TestVotersThatWereGivenUpCanBeForgottenThoughEtcdLostItsData` in `internal/node/coord`.
