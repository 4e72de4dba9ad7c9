# Y43: an added node never joins once the first voters are gone

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it shows.** A node that `init` adds never joins if all the voters in its file have since been removed. Put a present voter in its `node.yaml`.
It waited with "0 of the voters answer". Two such nodes advise `stop-waiting`, which then starts a second, empty group.

**Cause.** `tools/cluster` copied the first `voters` as the only place to find the group, though `init` knows every host.

**Fix.** An added node's file names the group's other nodes under `peers`, and it asks those for the voters until it has joined. Listing them under `voters` would let a few new nodes begin a second group.

**Cost.** One more key in the file, which earlier releases refuse.

**Tests.** `TestANewNodeFindsItsGroupThroughAPeer` in `internal/node/coord`, `TestAnAddedNodeKnowsTheNodesThatAreNoVoters` in `internal/tools/cluster`, and `restore/added_node_never_joins` in `test/cases`.
