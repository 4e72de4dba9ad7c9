# Q7: a card shows a change that the tables do not

**Status:** open.

**Found by** an independent test of the UI's routes, run by a model.

**How it shows.** The card had "p50 7.45 → 14.1 ms".

**Likely cause.** They use two different tests of significance.

**Tests.** `pages/card_and_table_disagree` in `test/cases`.
