# I16: a drag or a click hits something else

**Status:** open.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** Seven of 32 drags gave a shorter range. A click on a Zipkin server span showed its client's details.

**Cause.** The page finds the chosen span by its id (`ui/src/pages/trace.tsx`). The drag is not traced.

**Tests.** Expected to fail: `TestAClickOpensASpanThatSharesItsID` in `test`. No test shows the drag, which is a race.
