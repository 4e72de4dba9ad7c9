# A23: forgetting a center node that died before the upgrade expired history at once

**Status:** fixed. It was left by the fix of [A20](A20-forget-expires-history.md).

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A large node of five was dead when the center was upgraded from 2416ff7, and was then forgotten. 15 s later, 27,000 of 34,000 spans had expired.

**Cause.** A forgotten node is known by the offer that it leaves in etcd, and the releases write none.

**Fix.** The others write an empty offer for a member that is away and has none (`standInFor` in `center/room.go`). It counts as that node did while it was a member.

**Tests.** `TestANodeThatDiedBeforeTheUpgradeIsForgottenAsGently` in `internal/center`, which failed before.
