# L14: after `declare-lost`, spans that were sent once count twice

**Status:** open.

**Found by** an independent test of backup, restore and upgrade, run by a model.

**How it shows.** 1,000 spans counted as 1,243 to 1,517, in marked windows.

**Likely cause.** The survivors replay cuts that the committed model had read, and only the lost fingerprints would remove those spans.

**Tests.** `restore/declare_lost_counts_twice` in `test/cases`.
