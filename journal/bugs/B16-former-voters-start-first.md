# B16: former voters that start before the present ones open from their old logs

**Status:** partly fixed. It is what is left of B12.

**Found by** an independent test of B12's fix, run by a model.

**How it shows.** Voters 2 and 3 died, and the group shrank to 1. Later it got all three back, and 1 was started 12 s after the others. About 270 of 950 acknowledged spans were lost, marked, with their files under `kept/` (3 runs of 3).

**Cause.** 2 and 3 are a sound majority of their list, and nothing on their disks tells this from a power cut. Once they have served, there are two histories.

**Why it is open.** Either history has acknowledged data, so preferring voter 1's would only move the loss. Waiting for every voter would stop each restart of a group that has lost a machine. Starting the present voters first avoids it, and so does emptying the former ones.

**Why it cannot be prevented.** Take two runs. In one, voter 1 is dead for good and 2 and 3 restart. In the other, 1 has gone on alone and is still starting. Voters 2 and 3 have the same disks and get the same messages in both,
and must serve in the first, even with the link cut. So they serve in the second. Once they have shipped, the center has applied their empty models of the windows that 1 still has in its spool.
To count those too would take a way to add a model to an applied window. That was not built. The loss is marked.

**What was fixed.** If voter 1 comes with the list of three, it joins the others, and its segments are read again. Some of their spans were still lost, which was [A21](A21-recovered-segment-in-a-second-model.md). Since that fix, 8 runs of 8 counted every span, two of them with models in voter 1's spool.

**What is left.** What voter 1 wrote to etcd alone is gone, its fingerprints too. And if it comes with its own list, it has the better claim, and both sides lose their last window: in 2 runs, 150 and 190 spans of voter 1's, and 280 and 320 of the others'.
Voter 1 seals its open window after the center has applied the others' model of it. Sending those spans as late ones, as for A21, would need voter 1 to know before that seal what the center has, and it must seal with the link cut too.
The others' segments are on nodes that now stay out, so nobody can read them.

**Tests.** Expected to fail: `TestFormerVotersThatStartFirstLoseNothing` in `internal/node/coord`.
