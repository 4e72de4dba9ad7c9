# I16: a drag or a click hits something else

**Status:** fixed.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** Seven of 32 drags gave a shorter range. A click on a Zipkin server span showed its client's details.

**Cause.** The page finds the chosen span by its id (`ui/src/pages/trace.tsx`).

**Fix.** A link names a span by its id and its place among those with that id. New data makes a new chart, which loses where a drag began, so a chart now keeps its data while the button is down.

**Tests.** `TestAClickOpensASpanThatSharesItsID`. `TestADragOutlastsARefresh` shows the drag.
