# L31: a node that returned late made its region delete the spool unsent

**Status:** fixed. Release c298602d has it.

**Found by** an independent test of the fixes to commits, run by a model.

**How it showed.** A region lost its etcd data while the center was down. An edge then returned with a copy of the last model that the center had. Of 1,650 spans that were spooled meanwhile, 190 counted. The windows were marked.

**Cause.** At the start of a session the center names its last entry, and the shipper confirmed all that came before it in the spool. But a model that is taken over goes behind newer ones, which the center has never seen.

**Fix.** The shipper confirms only an unbroken chain of hashes that way, and no model that was queued behind others. It delivers the rest, and the center ignores repeats.

**Cost.** If a confirmation is lost just after a recovery, that batch may cross the link twice.

**Tests.** `TestALateCopyOfTheCentersLastModelConfirmsNoOthers` in `test/sim`, and `restore/late_node_empties_spool` in `test/cases`. The script showed nothing until it gave the other edges time to delete their copies.
