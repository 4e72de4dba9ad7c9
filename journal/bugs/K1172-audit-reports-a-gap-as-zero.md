# K1172: the audit reported a declared gap as a count of 0 with no mark

**Status:** fixed.

**Found by** a model-run tester who traced a failure of `TestAnOperatorsStepsLoseNothing` in CI.

**How it showed.** The report said "op-1 has 0 with 0 errors; 1 to 1 were due; marks []". PromQL had given no point, the state `lost` and a warning. The verdict was right, but its words pointed to a silent wrong answer.

**Cause.** The report printed an absent row as zeros, and an answer's marks but not its gaps. It also cut each line at 500 characters, which hid the marks that explained [K1173](K1173-backlog-loses-its-joins.md).

**Fix.** It says "no row", lists gaps and marks with their times, and cuts no violation short. No rule changed.

**Tests.** `TestAReportSaysAllThatAShortAnswerSaid` in `test/audit`.
