# L121: a restored center ignored its files if its last window was inside a merged one

**Status:** fixed. No release had it.

**Found by** the model that fixed L63, as a lead, and then shown in a simulation.

**How it showed.** A center's etcd data ended at window 40, and its disks had windows 22 to 70 in one merged file. While the region was silent, 18 windows showed as lost, and none of the 252 later ones came back.

**Cause.** Without the region's word, a salvage takes labels for its own installation's only if one of them follows the ledger's last window. That label had gone in the merge.

**Fix.** A merged label that has the hash of that window counts too. The later files are then applied, and the merged one takes the place of the lost windows and of the gap.

**Wrong guess.** The lead also suspected a file that ends exactly with the ledger. The next label follows that one, and the simulation passed without a fix.

**Tests.** `TestAMergedFileCountsThoughItReachesPastTheLedger` in `internal/center/ledger`.
