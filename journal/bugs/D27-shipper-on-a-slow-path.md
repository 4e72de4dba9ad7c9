# D27: a shipper on a very slow path kept its role

**Status:** fixed. It was what was left of D6.

**Found by** an independent test of D6's fix, run by a model.

**How it showed.** With the shipper's own path at 12 kB/s and the other edges' sound, data reached 250 s old in two runs of five. Nothing was lost.

**Cause.** Every chunk counted as progress, so a trickle did.

**Fix.** A shipper whose chunks go at under a fifth of the link's rate names another node to race it to the same center node. That takes over only if it is four times as fast (`link/race.go`).
Going by the age of the oldest window alone would pass the role round on a link that is slow for all, and restart the upload each time.

**What went wrong first.** On a link that was slow for all, races took 15 s from an upload of five minutes, and `TestALinkFarSlowerThanConfigured` failed. A racer now begins with an empty call,
and gives up if that takes over 1.5 s, so a path with a round trip of over half a second relieves none. Once the others have lost, there is no race for 5 minutes.

**Cost.** On a link that is slow for all, up to four races in 5 minutes, which share it for 1.5 to 8 s each. A path that turns slow in that rest waits for its end. A path with over a fifth of the link's rate is never raced.

**Tests.** `TestAShipperOnASlowPathGivesWay` and `TestALinkThatIsSlowForAllMovesNoRole` in `internal/link`.
