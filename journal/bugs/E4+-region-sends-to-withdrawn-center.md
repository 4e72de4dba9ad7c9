# E4+: a region goes on sending to a withdrawn center

**Status:** fixed. It is what the fix of [E4](E4-withdrawal-incomplete.md) left.

**Found by** a model's reading of the code and the documents.

**How it shows.** It does so until an operator gives that region the list too.

**Cause.** A withdrawal spread only within a group.

**Fix.** Once a minute the shipper asks one center node for its signed lists, each node in turn. The reply to a heartbeat would not do, since the node that a region ships to may be the withdrawn one.

**Cost.** One more connection a minute on the link. A region that reaches only the withdrawn node cannot learn of it, and must still be given the list.

**What failed.** The first version asked at any time, and `TestTheCenterBeginsOnAModelThatIsStillCrossing` then failed: its last delivery already took 59.65 to 60 s of the 60 that it may.
The question now waits up to two minutes for an empty spool. And that delivery wasted 16 s, as a model whose base was refused crossed again from its start. Its upload now resumes.

**Tests.** `TestARegionLearnsOfAWithdrawalFromAnotherCenterNode` in `internal/link`.
