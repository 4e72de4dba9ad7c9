# L94: a voter that was forgotten after a loss of etcd's data may rejoin

**Status:** fixed. It is what the fix of [L90](L90-given-up-voters-awaited.md) left, and no release had it.

**Found by** an independent reading of that fix, by a model.

**How it showed.** In a group with real etcd, the forgotten voter's directory joined, though the manual says that it is refused and the region had stopped waiting for it. A double count was not looked for.

**Cause.** The voter's ID went with etcd's data, so `Forget` recorded it as `unknown`, which matched no directory.

**Fix.** That record refuses any directory of its name that has been a member. An empty one may join, and the record lists the IDs that have done so since, so that their restarts and backups are admitted.

**What was not done.** Admitting only the ID that the group knows at present needs no list. But it would refuse a backup of the new directory that is restored twice.

**Cost.** One more read of etcd at each start. `forget --undo` admits the old directory, as for any forgotten node.

**Tests.** `TestAForgottenVotersDirectoryIsRefusedThoughEtcdHadLostItsRecord` in `internal/node/coord`.
