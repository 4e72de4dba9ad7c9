# I13: Profile names a baseline that it does not use

**Status:** fixed.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** During an incident, the heading says "against" a range, and nothing is compared.

**Cause.** The page sets the comparison aside after the heading was drawn from it (`ui/src/pages/profile.tsx`).

**Fix.** The comparison is set aside before the heading is drawn.

**Tests.** `TestAProfileNamesOnlyABaselineThatItUses`.
