# Q12: "Split by" offers only the last window's keys

**Status:** open.

**Found by** an independent test of the UI's routes, run by a model.

**How it shows.** A key that every failed request of the range had was missing.

**Likely cause.** The list reads only each region's last window.

**Tests.** `pages/split_by_lacks_keys` in `test/cases`.
