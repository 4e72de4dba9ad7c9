# Y90: a replaced machine never joins once the first voters are gone

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A region grew from three edges to seven, and the first three were retired. The seventh was then replaced from its `init` directory, and waited for ever.

**Cause.** A file's `peers` had only the nodes that were there before it was written.

**Fix.** Every run of `init` completes `peers` in every directory.

**Cost.** Release c298602d refuses that key, so a file from today's `init` is only for an upgraded node, unless all of its group are voters.

**Tests.** `TestEachNodeKnowsTheNodesThatAreNoVoters` in `internal/tools/cluster`, and `restore/replaced_node_never_joins` in `test/cases`. Both failed before.
