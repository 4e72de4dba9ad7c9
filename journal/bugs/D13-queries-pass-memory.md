# D13: queries pass the center's memory budget

**Status:** open.

**Found by** an independent test of the center's answers, run by a model.

**How it shows.** A trace of 400,000 spans took a center of 1 GiB to 1,984 MiB. Eight `profile` requests with no service took one of 2 GiB past 3 GiB.

**Cause.** A span is charged 500 bytes and takes about 5 kB, a look-up is charged nothing, and a search checks only between traces (`center/query/traces.go`).

**Tests.** Expected to fail: the script `answers/huge_trace_memory` in `test/cases`. No test shows the profiles.
