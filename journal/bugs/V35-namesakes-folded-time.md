# V35: the total of namesakes can be off by their folded time

**Status:** fixed.

**Found by** a model's reading of the documents.

**How it shows.** `pprof -top` adds up the functions of one name. In a light service, one `get` ran only under another, in branches that were folded. Together they had 50% of the time, and they showed with 100%, with no flag. Each one's own total is right.

**Cause.** A model kept the folded time of each function, but not how much of it lay under a namesake. So `internal/model/stacks/deal.go` could give it to branches that had none.

**Fix.** Pruning also keeps each name's overlap: how much its functions' folded totals count more than once. It is stored as the time of a symbol that is in no stack, so it adds up over shards and windows. The center deals a name's functions together, so that they overlap by that much. An earlier release's models lack the number, and their namesakes are dealt apart where there is room.

**Cost.** One symbol and one number for each name that overlaps in folded branches. Neither bytes nor time were measured.

**Tests.** `TestNamesakesKeepTheirTotalWhenBranchesAreFolded` and `TestNamesakesKeepTheirTotalInRandomProfiles` in `internal/model/stacks`. The second finds every total exact in 300 sums of profiles. That is no proof: the choice of which namesake's self time to place first is greedy.
