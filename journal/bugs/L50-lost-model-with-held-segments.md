# L50: a lost model is not made again, though its segments are still there

**Status:** fixed. Release c298602d has it.

**Found by** the model that fixed [L36](L36-receipt-without-its-model.md), from the code.

**How it showed.** Three edges with every copy of a spooled model were declared lost. Its window was shipped as lost, and the segments that the other edges still held for it were then deleted.

**Cause.** Held segments were cut again only for a model that the center could not read.

**Fix.** A lost model is withdrawn in the same way, if each of its segments has a live holder. Otherwise it is still shipped as lost, so that it counts whole if a copy turns up.

**Tests.** `TestALostModelIsMadeAgainFromItsSegments` in `test/sim`.
