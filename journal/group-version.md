# The group version

## The problem

Up to 1672ed94 a release refused every other release's nodes, and each format had one version to write. So an upgrade stopped each group, with no way back: thirteen outages for twelve regions and a center.

We wanted two neighbouring builds in one group, a way back until an explicit step, and a clear refusal for a build that does not fit. [The internals](../docs/internals/group-version.md) describe the result. This entry has the choices.
Except where figures are given, the options were compared on paper.

## How an encoder learns the version

| Option | For | Against |
|---|---|---|
| Pass it to every encoder | No global state, and a simulation could mix versions | About 60 formats are written from pure functions far from the code that knows the group. Most of them will never change |
| **One atomic number for the process** | A format changes by one field, `Since`, and a branch in its writer. A process is one node of one group anyway | Mixed builds can be tested only as processes. `node/coord` takes the setter as a parameter, so its own tests can still mix them |

The number can rise between a body and its wrapper, so a writer asks once, with `Format.Now`. Two places assigned `Format.Version` to rewrite old bytes. With `Since` set, they would have written the version before the one that they meant, so they now use `Format.As`.

One proposal gave chunks, offers and plans no second encoder: the leader would give each window's work to nodes of one build. That needs a new rule in the leader, and halves a region's capacity at the midpoint of every upgrade.
We left it out. Those formats follow the same rule as all others, so whoever changes one keeps its old writer for a release.

## Where the version is kept

| Option | What goes wrong |
|---|---|
| Only a key in etcd | A group that has lost etcd's data has no key. It would start at the build's newest, which ends the way back, or at an old build's, below its files |
| Also in the node's `state` | That file is reset when it is damaged or its group is rebuilt, and it is in the folder that such a loss takes |
| On each disk, and spread by gossip | One stray node with a later version would finish the upgrade for a group of old builds, and so stop all of them |
| **The key, and an empty file in each data directory** | A node with a higher number raises the key only if every running member supports it. Otherwise it is the one that waits |

`finish` must not pass while an old build joins. etcd has no condition on a prefix, and a registration that rewrote the version's key would make 80 starting nodes collide.
So each registration writes a second key without a condition, and only `finish` depends on that key.

## Keeping a build out

Our first idea was a range of versions in the header of every call between nodes. But a refusal there does not say which of the two nodes is at fault, and by the time of its first call a voter has tidied its disk.
A starting node now reads its own file and asks the voters once, before it opens anything. It stops asking at the first answer from a member, so one dead voter does not slow a start.

A build that is two releases ahead cannot write the group's version. To refuse it always would break the promise that every release opens what earlier ones stored. So it is refused only while a voter runs an earlier build.

## The center and the regions

A region could have written each model in the lower of its own version and the center's. But it seals models while the link is cut, and a center that has not finished can go back.
So a region's `finish` asks the center, and refuses until that has finished. A new region starts at its newest version and can still be ahead. The center then refuses its heartbeats, and its windows wait.

## The test

The next release is a patch with one line of context for each hunk, which `git apply` finds wherever it has moved. It is built with `go build -overlay`. A build tag would have left dead branches in the product, and an `init` that changes the formats would have shown a developer nothing.

The first run was under the independent audit too, and failed it. An export of r2 had rightly warned that r1 was pending, and the audit took that for a gap of r2. No test had audited two regions whose windows came at different times. The audit was corrected, and three more runs passed it.
Its last round of questions to three centers took 30 s on a busy machine, and 4 minutes on an overloaded one. So the test now keeps only the load's own check, which also compares counts, percentiles and the age of data.

Of the 14 runs after the first, on a shared machine of 32 cores, all had exact counts and data under three minutes old, and five failed on one mark of a region that was down for 3 s. Those five ran at a load average of about 200 to 350.
Two of the marks came in the same second in separate clusters, long after the last restart. At a third, all three groups lost etcd or their disks at once. So those were stalls of the machine, and the marks were true. For the other two we kept no logs of the nodes.
A stall of 1.5 s is enough, since an idle edge shows once a second that it can store data, and a gap of 2.5 s is an outage. We left that check as it is.

We did ease the test in two ways after the first four failures. It judges marks only until the load stops. And after each restart it lets the regions catch up, as the guide now advises: starved of CPU, they had fallen 159 s behind.
`test/drills/mix.py` keeps the harsher case, with each restart as soon as the group is ready, and under the audit.
