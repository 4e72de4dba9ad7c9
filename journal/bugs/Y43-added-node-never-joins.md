# Y43: an added node never joins once the first voters are gone

**Status:** open.

**Found by** an independent test of the operator's tools, run by a model.

**How it shows.** A node that `init` adds never joins if all the voters in its file have since been removed. Put a present voter in its `node.yaml`.
It waited with "0 of the voters answer". Two such nodes advise `stop-waiting`, which then starts a second, empty group.

**Likely cause.** `tools/cluster` copies the first `voters` as the only place to find the group, though `init` knows every host.

**Tests.** `restore/added_node_never_joins` in `test/cases`.
