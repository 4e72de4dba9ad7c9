# W12: a rule never sees a window whose commit or joins were late

**Status:** open.

**Found by** an independent test of a record of requests and answers, run by a model.

**How it shows.** A rule that ran once a window, and always got an answer, missed a failed span or call. No answer warned.

**Likely cause.** A rule's run takes a window for seen by the time that its record bears, which is before it or its joins showed.

**Tests.** `record/rule_misses_slow_commit` and `gray/rule_misses_calls_of_late_joins` in `test/cases`.
