# Y21: a backlog of a third of the stated bound is paced

**Status:** fixed, for regions of up to three edges. [Y22](Y22-large-region-paces-early.md) is the rest.

**Found by** an independent test of the fix for [Y1](Y1-backlog-kills-center.md), run by a model.

**How it showed.** Three edges got 2,000 routes in 45 late windows. They refused 27 requests, took 30 s and marked the window. Release c298602d took the same backlog in 2 s.

**Cause.** Each node had an equal share of 250,000 pairs of a row and a late window. Senders spread their requests, so every node counted the same pairs. That had mattered little while the pairs were of operations.

**Fix.** The nodes share 750,000 pairs of rows, and none has more than 250,000. Pairs of operations have the bound that they had in c298602d.

**Cost.** If each pair reaches only one node, a model can have 750,000. Three nodes could already take 960,000, as 8 windows each of 40,000 rows.

**Tests.** `TestAModestBacklogIsNotPaced`, and `record/modest_backlog_is_paced` in `test/cases`.
