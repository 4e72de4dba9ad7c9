# L130: after a loss of etcd's data, a removed voter could not be forgotten

**Status:** fixed.

**Found by** an independent test of the fixes for losses, run by a model.

**How it showed.** After `voters remove`, `forget` said that the group has no such node, and its old directory joined later. Counts stayed exact.

**Cause.** A voter without a record is removed under its name in place of its ID. The fix of L90 only knew those that `stop-waiting` removes, which have no ID at all.

**Fix.** `forget` takes both.

**Tests.** `TestARemovedVoterCanBeForgottenThoughEtcdHasNoRecordOfIt` in `internal/node/coord` failed before.
