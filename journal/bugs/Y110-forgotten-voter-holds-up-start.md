# Y110: a forgotten voter that kept being restarted held up its group's start

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One of three edges was given up with `declare-lost`, and its machine then booted under `Restart=always`. When the other two were restarted together, the region took no data for 22 to 56 s in 8 of 48 tries. With that machine off it took 7 to 9 s. No data was lost, and the outage was marked.

**Cause.** A node reads that it is forgotten from etcd, so it first takes part in the opening. It could form the quorum with one other voter, read its record and end before the third had joined. The group then had to start again, and the same could happen at the next boot.

**Fix.** A refused voter waits while too few other voters serve for a quorum, and then ends with the same error as before. It is no member meanwhile, like a voter with other settings, and `forget --undo` admits it. The opening is unchanged.

With the tester's script, 36 of 36 restarts took 2 to 7 s.

**Not chosen.** A refused node could wait for good, but operators and a test rely on its exit. A refusal that is kept on disk would need a way for `forget --undo` to reach it, and a new rule in the opening.

**Cost.** While another voter is away, a forgotten one keeps running and gives the group its vote.

**A limit.** Two forgotten voters of five count each other as serving, so with a third away both go on ending. An independent test of the fix, run by a model, found that. Such a group has too few members to work anyway.

**Tests.** `TestAForgottenVoterEndsOnlyOnceTheOthersHaveAQuorumWithoutIt` in `internal/node/coord`.
