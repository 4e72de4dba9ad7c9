# D6: a shipper that alone could not reach the center kept its role

**Status:** fixed.

**Found by** independent tests of faults and of the operator's tools, run by models.

**How it showed.** With the shipper's route to the center cut, its certificate withdrawn or its `centers` mistyped, data was over 200 s old and growing, beside two edges that could have delivered it.

**Cause.** The role ended only with the node's lease, and the shipper tried the centers for ever.

**Fix.** A shipper without progress asks for relief in etcd (`link/relief.go`). The other nodes then send the center a heartbeat in turn, and the first that is answered takes the role. The old shipper does not wait for work that is stuck on its disk.

**Cost.** While a link is cut, a quarter more attempts to connect. They are outside the shipper's pacing, at 2.5% of the link at most.

**Considered, or wrong at first.** Passing the role round after each timeout is simpler. But in a cut of the whole link it would throw away the half-done upload, and with one able node among forty it would take minutes. The first version spun in a region of one node, whose interval between tries came to zero.

**Tests.** `TestAShipperThatAloneIsCutOffGivesWay` and `TestACutOfTheWholeLinkMovesNoRole` in `internal/link`; the cases `faults/shipper_cut_off` and `operator/withdrawn_shipper`.
