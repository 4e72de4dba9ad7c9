# X1321, D1322: an added node on loopback had no token file, and `cluster up` made the paths of tokens absolute

**Status:** fixed. The first is what the fix of [Y1076](Y1076-added-node-lacks-tokens.md) left, and the second came with that of [Y1195](Y1195-cluster-up-discards-sign-in.md).

**Found by** a model-run tester of those fixes.

**How it showed.** A center on loopback was given a `token_file` by hand, and the node that `init` then added served real traces to anybody. A local cluster that was copied went on reading the original's tokens, and one that was moved did not start.

**Cause.** A joining node took the name of its token file from the layout, which has none on loopback. `cluster up` wrote back the paths as loading had resolved them.

**Fix.** A node has a token file if its group has. Both commands turn paths back to how they were written, by one function, and neither overwrites a secret that is there.

**Tests.** `TestANodeThatJoinsAGroupOnLoopbackGetsItsTokensToo`, and `TestALocalClusterKeepsWhoMayComeIn`, which now moves the directory.
