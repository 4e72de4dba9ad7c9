# L311: a model that was taken over twice stopped all deliveries

**Status:** fixed.

**Found by** `TestRandomRestoresCountNothingTwiceAndLoseNothingOnLiveDisks`, in 1 of 600 seeds on an overloaded machine, and then by a model's reading of the code.

**How it showed.** A region lost etcd's data. The center got the one model that was taken over, and no later window for three minutes.

**Cause.** A node offers a nameless file until it has seen its name. A leader that searches again at once can so find a model that it has just spooled, and spooled it a second time.
Confirming the first entry deleted the file. The shipper could then neither read the second nor call it lost, and tried for ever. The center's [answers](../counted-bytes.md) now change the region's state during a takeover, which makes such a second try likely.

That seed passed 237 further runs, and the failed run had no log. So this cause fits what was seen, and its test shows it, but it is not proven to be that run's.

**Fix.** A takeover leaves out the models whose files are in the spool. The simulation now prints the state of the region and the center when it fails.

**Tests.** `TestAModelThatIsTakenOverTwiceStopsNoDelivery` in `internal/link/spool`.
