# D43: `init` gives added nodes voters that are gone

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After a dead first node's seat had gone to another, added nodes got the dead node's list, and never joined. And when a group grew from one voter, a removed host got a seat, which stopped the region ([B18](B18-growth-with-a-host-absent.md)).

**Cause.** `init` chose the voters, and it cannot know which hosts are alive. A group that grows one host at a time and a group with a removed host give it the same flags and the same directories.

**Fix.** `init` no longer chooses. [The running group does](../voters-in-the-log.md): with one voter, it makes two of its live nodes voters, each after it has copied the log. An added node's file only says where to find the group, and any node that it reaches there tells it the voters.

**What was tried.**

| Option | Outcome |
|---|---|
| Give seats only to added hosts | A group that grows one host at a time keeps one voter for good, which is [B5](B5-no-spare-voter.md) again |
| `init` asks the group's voter which nodes were forgotten | Deleted. It waited for up to 5 s, and guessed if it got no answer, or if the host had never been forgotten. The growth then stopped the region for 3 windows of 5 s |
| `init` fails if it cannot ask | Not built. It often runs where it cannot reach the nodes |

**Tests.** `TestALoneVoterTakesOnTwoLiveNodes` and `TestANodeThatCannotVoteIsPassedOver` in `internal/node/coord`, and `TestTheVotersOfAnAddedNode` in `internal/tools/cluster`.
