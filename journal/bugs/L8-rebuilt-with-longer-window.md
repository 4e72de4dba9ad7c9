# L8: a region that is rebuilt with a longer window loses its first one

**Status:** open.

**Found by** an independent test of the center, run by a model.

**How it shows.** The center stores that model, and does not count it.

**Likely cause.** The window starts before the last short one ends, and a second model of another length is refused.

**Tests.** `ledger/rebuilt_with_longer_window` and `procedures/rebuilt_with_longer_window` in `test/cases`.
