# V35: the total of namesakes can be off by their folded time

**Status:** open.

**Found by** a model's reading of the documents.

**How it shows.** `pprof -top` adds up the functions of one name. In a light service, one `get` ran only under another, in branches that were folded. Together they had 50% of the time, and they showed with 100%, with no flag. Each one's own total is right.

**Cause.** A model keeps the folded time of each function, but not how much of it lay under a namesake. So `internal/model/stacks/deal.go` may give it to branches that have none.

**Tests.** `TestNamesakesKeepTheirTotalWhenBranchesAreFolded` in `internal/model/stacks` is expected to fail. It passes for a heavy service, whose branches are kept.
