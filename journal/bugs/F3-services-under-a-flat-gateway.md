# F3: the services under a coarsened gateway got wrong answers, with no flag

**Status:** fixed.

**Found by** an independent test of the model under stress, run by a model.

**How it showed.** With a gateway at step 8, `orders` under it served 20,000 requests for 10,000, its calls to `stock` had a p50 of 0, its calls to another region were gone, and its trees regenerated with shapes that it never had. Only the gateway was flagged.

**Cause.** A tree is counted flat with all its services, but only the one that pays for it was flagged. Flat spans were never nested, their edges had no durations, and their keys were dropped in silence.

**Fix.** What the flat table determines is now worked out: nesting from the calls between cells, and an edge's durations from its callee's cell. Where it does not, the share is dealt and that answer is flagged. A service whose flat spans may regenerate with other children is flagged, and every flat span is marked in a trace. A service that lost keys is flagged, and answers about calls that may have needed them are incomplete.

**Cost.** A call across regions from a flat span is still lost, though marked: a key names a place in a piece, and a flat span has none. Each query of calls reads every region's table of flags.

**Considered, or wrong at first.** Flagging every service with a flat span was simpler, but flagged a caller whose spans all have the same one child, which regenerate rightly.

**Tests.** `TestServicesUnderAFlatGatewayAreRightOrFlagged` and `TestCallsWhoseKeysWereGivenUpAreMarkedAtBothEnds`. `TestOnlyTheOffenderIsCoarsened` now expects `rare shapes` on a callee of the offender too, which has 1,271 flat spans there.

**See also** F17: counts under a flat service depend on the cut.
