# Y31: a shipper with about half of the link is never replaced

**Status:** open. It is what the fix of [D27+](D27+-shipper-with-quarter-of-link.md) left.

**Found by** the model that fixed D27+, from the code.

**How it shows.** A shipper whose own path carries over 40% of the link keeps its role. If the models need more than it carries, data ages steadily.

**Cause.** A race runs beside the shipper, and both must fit the link's rate. A faster shipper would have to pause for it.

**Tests.** `TestAShipperWithUnderHalfOfTheLinkGivesWay` in `internal/link`.
