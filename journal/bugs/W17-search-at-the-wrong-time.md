# W17: searches find values at times when they never occurred

**Status:** open. It was also reported as V6 and M3.

**Found by** an independent test of queries and exports, run by a model.

**How it shows.** A real trace was found by one span's time and another's status. 200 regenerated traces from a window's first half were found about evenly in both.

**Likely cause.** The range of a real search is tested on any span. A regenerated value is dealt over its whole window, and the search trusts its time.

**Tests.** `readers/real_search_mixes_spans` and `remainders/search_value_wrong_time` in `test/cases`.
