# D17: one node kept every file that it stored

**Status:** fixed.

**Found by** an independent test of the center's storage, and two of the operator's tools, run by models.

**How it showed.** With 21 edges the leader refused senders at 72% of the spool's bound, and the spool reached 388% of the bound that the center showed. With eight centers, the one that took a region's deliveries held 120% of its `disk_bytes`. The spool's alert could not fire during a cut.

**Cause.** The node that stages a file always kept a copy, while the limits assume an even spread. The heartbeat's bound was read once, at the start. The alert read only figures that cross the link.

**Fix.** A new file's nodes go by zone and hash alone. The heartbeat has the present bound, and the alert reads the edges' own figure too.

**Cost.** In a group of over three nodes, most files now cross the local network three times in place of two, and are read back from a peer.

**Tests.** `TestTheNodeThatStoresEveryFileKeepsOnlyItsShare` in `internal/node/store`; the cases `center/spool_all_on_leader` and `operator/spool_alert`, which needs `ALERTS` set to the rules' file.
