# I4: cards make claims about a gap

**Status:** open.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** Zoomed into a cut region's incident, a card says "None by itself clearly fails more", also after the heal.

**Cause.** An empty answer is shown as a finding, and cards do not fetch again when windows come (`ui/src/parts/diagnosis.tsx`).

**Tests.** Expected to fail: `TestCardsClaimNothingOfAGap` in `test`. No test shows the stale cards after the heal.
