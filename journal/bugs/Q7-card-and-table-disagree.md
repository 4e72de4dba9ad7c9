# Q7: a card shows a change that the tables do not

**Status:** fixed.

**Found by** an independent test of the UI's routes, run by a model.

**How it showed.** The card had "p50 7.45 → 14.1 ms".

**Cause.** The allowance for a drifting mix of requests grew with the number of standard errors, so it was wider in tables than in changes.

**Fix.** It is the same in both. A card takes its percentile from those that the tables show, if they show any.

**Tests.** `TestATableShowsAMedianThatItsCardShows` in `internal/center/webui`. The first to show it was `pages/card_and_table_disagree` in `test/cases`.
