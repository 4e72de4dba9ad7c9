# Y31: a shipper with just under half of the link was never replaced

**Status:** fixed. It is what the fix of [D27+](D27+-shipper-with-quarter-of-link.md) left.

**Found by** the model that fixed D27+, from the code.

**How it showed.** A shipper whose own path carried 40 to 50% of the link kept its role. Models may take half, and data then aged steadily.

**Cause.** A race runs beside the shipper, both must fit the link's rate, and a racer had to carry 60% of it.

**Fix.** A racer also wins by carrying all that the shipper leaves, if that is more than the shipper has. So races begin below half. A shipper with half or more keeps its role, and keeps up with the models.

**Cost.** A link that carries 40 to 50% of its rate for all nodes now has races too, with five minutes between their rounds.

**Tests.** `TestAShipperWithUnderHalfOfTheLinkGivesWay` in `internal/link`.
