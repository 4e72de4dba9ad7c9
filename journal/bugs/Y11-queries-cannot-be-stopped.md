# Y11: queries outlast their time limit and their clients

**Status:** fixed.

**Found by** an independent test of queries and exports, run by a model.

**How it shows.** Long PromQL expressions, a trace of 10,000 hops between regions, and two of the UI's routes do.

**Cause.** Their work grows with the square or the cube of their input, and never looks at the deadline.

**Fix.** PromQL's parser cannot be stopped, so its lexer now counts a text's operators and brackets first, and over 2,000 are refused. `format_query` leaves a very deep expression on one line. `TestACostlyTextIsRefusedOnEveryRouteThatParsesOne` in `internal/center/prom` failed before, and `TestLongQueriesOfDashboardsAreAnswered` guards the other side.

Each piece of a long chain climbed to its top by itself. The top is now remembered at every sixteenth step. In `TestALongChainCostsInProportionToItsLength` in `internal/center/query`, 1,000 hops allocated 101 MB before, and 6 MB after.

By value went through all of a model's classes and sums once for each of its windows. It now does that once, and looks at its deadline at each window. `TestTheWorkOfByValueGrowsInLineWithABacklog` in `internal/center/webui` failed before.
The overview looked each version up in a list, which is now a map. On real processes, those two queries now take 2 s and 5 s of CPU.

**Tests.** `readers/promql_cannot_be_stopped`, `limits/long_chain_across_regions` and `limits/ui_queries_pass_time_limit` in `test/cases`.
