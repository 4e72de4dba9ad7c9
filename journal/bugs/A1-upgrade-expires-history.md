# A1: the upgrade deleted history that fits the disk

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After the documented upgrade from 2a0b32d, 352 of 856 windows had lost their models, with 77 MiB stored under a limit of 94 MiB.

**Cause.** The node measured its room as free space plus the store's bytes, before the store had listed its files. 2a0b32d had told no earlier room, so the hour of patience began at zero, and the keeper acted on the figure at once.

**Fix.** `Store.Room` waits for the listing. A node that never told its room starts its hour with enough for the files that it has. The ledger has no limit of its own any more: it asks `center.agreed` before each expiry, and expires nothing until that answers (see A2).

**Cost.** None measured.

**Considered, or wrong at first.** Starting the hour at `disk_bytes` was the first idea. A center that shares its disk would then grow for an hour into space that it does not have, and stop confirming.

**Tests.** `TestAnUpgradeExpiresNothing` in `internal/center`, whose part with a backup on the same disk fails on 2416ff7. The race with the listing shows in the case `operator/upgrade_expires_history`.
