# B5: a grown region kept one voter, and a removed voter did not show

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model, and one of faults.

**How it showed.** A region grown from one host to three lost acknowledged spans with its first edge. After `drain` and `forget` of a voter, `status` said "4 of 4 up", and the next death stopped the region.

**Cause.** `init` copied the old list of voters. A forgotten voter left the list of members, which is all that the tools showed.

**Fix.** `init` gives a group that reaches three nodes three voters. A running lone voter takes that list on once all new voters are there, and remembers it. A voter that is no member shows as away, in `status` and in the metrics behind the alerts. `drain` and `forget` say that its seat stays.

**Cost.** The group starts again once as it grows. No other node takes a removed voter's seat by itself, and a group that an earlier release grew keeps one voter until its list is changed; `status` says so.

**Tests.** `TestALoneVoterTakesOnMoreWhileItRuns` in `internal/node/coord`, `TestAGroupOfOneGrowsItsVoters` in `internal/tools/cluster`, and `TestAForgottenVoterShowsAsAway` in `test`.

**See also** B13: a grown group's first voter opens a second group after it loses its disk.

**Since replaced.** The voters are now [in the log](../voters-in-the-log.md), which removed this fix with its cause. The tests of that are in `change_test.go` and `list_test.go` in `internal/node/coord`.
