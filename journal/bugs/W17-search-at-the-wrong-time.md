# W17: searches find values at times when they never occurred

**Status:** fixed. It was also reported as V6 and M3.

**Found by** an independent test of queries and exports, run by a model.

**How it showed.** A real trace was found by one span's time and another's status. 200 regenerated traces from a window's first half were found about evenly in both.

**Cause.** The index of real traces tested the range on any span, and the filter of spans left it out. A regenerated value is dealt over its whole window, and the search trusted its time.

**Fix.** The one filter of real spans has the range. A model does not hold the second at which a value occurred, so a search warns if its range cuts a window in which the value was dealt among other spans. It does not if all of an operation's spans had the value, or none.

**Tests.** `TestASearchByValueInAPartOfAWindowSaysWhatItCannotKnow` in `internal/center`, and `TestASpanPassesOnlyIfItEndsInTheRange` in `internal/center/archive`. The first to show it were `readers/real_search_mixes_spans` and `remainders/search_value_wrong_time` in `test/cases`.
