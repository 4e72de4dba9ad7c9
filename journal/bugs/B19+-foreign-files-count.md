# B19+: another installation's files count

**Status:** open. It is what the fix of [B19](B19-foreign-segments-counted.md) left. It was also reported as V8.

**Found by** an independent test of backup, restore and upgrade, run by a model.

**How it shows.** 500 foreign spans counted after the upgrade, with no mark. Release 732badbd counted none.

**Likely cause.** The upgrade stamps any folder as the node's own, and a single file does not name its installation.

**Tests.** `restore/foreign_folder_at_upgrade` in `test/cases`.
