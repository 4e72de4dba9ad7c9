# M8: a group's first voter can start a second history

**Status:** open for one case, in which no fix can exist. The others are fixed.

**Found by** a model's reading of the documents.

**How it showed.** A group grew from one voter to three. Its first voter then started with an empty or old disk and a file that listed only itself, while no other node could be reached. It served alone until it heard from the others, and that time was then marked.

**Cause.** To that node it looked like a first start.

**Fix.** The node now has two inputs that a first start lacks. With either, it starts no group until those nodes have answered, or the operator runs `stop-waiting`.

| What was lost | What tells it |
|---|---|
| The disk | A note of the later voters, which each node keeps beside its configuration |
| The machine, which is set up again from its directory of `init` | The other nodes under `peers`, if there are two or more. One that has been a member is enough to answer |

| Option | Verdict |
|---|---|
| A command that founds a group, as `cockroach init` does | It would end every case. But each new site, `cluster up` and the chart would need one more step, and a lone voter that lost its disk would wait for a person |
| A token that `init` writes and founding deletes | It is in the same directory as the note, so an old copy defeats both. Sites of 1672ed94 and files written by hand have no token, and a group of one would not come back by itself. The note asks for nothing until the voters change |
| A token that expires | A site that is first started a week after `init` would need a new step, and one that grows within the week would be unprotected |
| Asking the center | A new region must start while its link is cut, and the center has nobody to ask |

**What is left, and why.** The machine is set up from a copy of its directory that was made before the group grew, and no other node can be reached. That copy is, byte for byte, the input of the first start, and the node gets the same messages: none.
It must serve at a first start with no further step, so it serves here. [B16](B16-former-voters-start-first.md) has the same argument. The same holds if only the disk is lost, but the node could not write its note; it warns of that when the voters change.

**What went wrong.** That proof was first taken to cover every replacement. It assumes that nothing outside the disk has changed, which is seldom so.

**Cost.** A group that has grown and shrunk to one again can need `stop-waiting` when that machine is replaced, since `peers` keeps dead nodes. The systemd unit lets a node write to one more folder.

**Tests.** In `internal/node/coord`, `TestAFirstVoterThatLostItsDiskWaitsForTheLaterOnes` and `TestAFirstVoterBeginsAnewOnceNobodyCanHaveData`. The script `restore/first_voter_serves_alone` fails on 1672ed94.
`TestAGrownGroupsFirstVoterNeverAnswersFromAnEmptyDisk` has the case that is left, and is expected to fail. `TestAGrownGroupsFirstVoterGivesWayIfItOpenedUnseen` shows that voter giving way.
