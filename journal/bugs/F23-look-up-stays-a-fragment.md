# F23: a look-up said that no model holds a parent which had come

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** An id from an earlier search gave one span, marked as a fragment, after its root was delivered.

**Cause.** A look-up assembled the trace from the id's piece, and never climbed.

**Fix.** It climbs, and gives the whole trace under the id that was asked for.

**Cost.** None.

**Tests.** `TestTheIDOfAFragmentOpensItsTraceOnceTheParentHasCome` in `internal/center`, which failed before.
