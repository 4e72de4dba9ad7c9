# I4: cards make claims about a gap

**Status:** fixed.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** Zoomed into a cut region's incident, a card says "None by itself clearly fails more", also after the heal.

**Cause.** An empty answer is shown as a finding, and cards do not fetch again when windows come (`ui/src/parts/diagnosis.tsx`).

**Fix.** A card that finds nothing names the regions in which that is unknown. Cards, and any page with a fixed range, fetch again when a region that was behind delivers more of the range.

**Tests.** `TestCardsClaimNothingOfAGap`, `TestPagesFetchAgainWhenAGapFills`.
