# Who votes is in the log

## The problem

Each node's `node.yaml` said who votes, and an operator changed the voters by editing every file while all nodes were stopped. So two lists could exist at once, each with a quorum of its own.
Nine bugs came from that: B4, B5, B12, B13, B14, B16, B18, D43 and G17. Their fixes were three sets of heuristics, in `former.go`, `rival.go` and `growth.go`: former voters handed on their logs,
rivals were ranked by five rules, and a lone voter took a longer list from whoever asked, and gave it back after a minute. No model covered any of it. B16 and D43 stayed open.

## Options

| Option | Outcome |
|---|---|
| Keep the files, and ask the center which list is the latest | Not built. It adds up to 10 s to a start with a voter away, does nothing with the link cut or for the center's own group, and keeps every heuristic |
| The files say what is wanted, and the running group moves there | Not built. It would keep the old procedure. But a replacement machine with an old file would undo a later change, and in a group that grows by `init` the files disagree on purpose. Telling these apart needs heuristics again |
| A command, carried out as an opening under both lists | Not built. It reuses the most code, but stops the group and makes every node join again for each change |
| A command, carried out by the running group, one voter at a time | Chosen. It is what etcd and Raft do |

## The design

The list is the key `coord/voters`. Voters need it just when they have no quorum, so every node keeps a copy in its state, and sends it with each question and answer. The later version wins.

etcd's own membership could not be the list. Every restart removes a voter's member and adds a learner, and an opening resets the members to one ([voter-recovery](voter-recovery.md)).
So there are two sets, and a change must keep every majority of the list overlapping every quorum of etcd's members. `test/models/change.pml` checks that in 2.1 million states, and has a counterexample for each rule that is left out:

- The list changes by one voter.
- etcd's members change only once a majority of the new list has saved it. Otherwise the old majority could open while the new one commits.
- A change waits while a voter is no member, unless it removes that voter. With the list a, b, c, x and the members a, b, x, the quorum a, x commits. Remove x, and b and c open without that entry.
- An opening is by nodes that have the same version.

The model was written after the code, but before its tests had passed. It has sound disks only, and no `stop-waiting`.

**Growth.** `init` runs before the new nodes do, and often on a machine that cannot reach the group, so it cannot call the command. A group with one voter therefore calls it itself, once it has two more live nodes. A removed or dead host is not live, which is all of D43's fix.
A node that an operator removed is not taken again. No other change is automatic: `drain` is also used to move work off voters that are to stay.

**Addresses** still come from the files where those list a voter, since a group that is restored to other hosts has no quorum with which to change them.

**Without a quorum,** `stop-waiting` can still remove a lost majority. It does so only if `--remove` names them, because the same command on the small side of a partition would split the group.
At first it was enough that its file did not list them, as in 732badbd. But files no longer follow changes, so an old file would have given that consent by accident. That form is kept only for a group whose voters never changed.
Those voters know nothing of it. If they return while the survivors are down, they see a power cut and serve. Nothing can prevent that ([B16](bugs/B16-former-voters-start-first.md)), and etcd's `--force-new-cluster` has the same hazard.
One exact rule replaces the ranking of rivals: each list names the opening in which it was committed, so a node that is in a later opening and lacks the list is in a second history. It keeps its files, marks the time, and joins as an ordinary node. Its segments are then read. Before, it stayed out.

## What we got wrong

- We first ranked lists by the group's epoch. But a lone voter that is restored from before its group grew begins a later epoch, and would win over the voters that have all the data.
- A list first named no group. An empty node could then have picked up a high version from a directory of before a rebuild, and passed it to the new group as its own. We found that by reading.
- A second history's opening number was lowered, but not its epoch, from which the state derives the opening when it is loaded. The old log then won the next opening. `TestAGrownGroupsFirstVoterGivesWayIfItOpenedUnseen` caught it.
- A node that failed to become a voter was left alone for a minute. On a machine whose syncs took seconds, the second of two additions timed out, and the group sat at two voters when `grown_from_one` killed one. It now tries again at once, with the node that failed longest ago.

## Cost

Voters can no longer be changed by editing files. A group that has one voter and three nodes gets three voters, also if it was configured so by hand.
A review had estimated a saving of 600 lines, but the package grew from 5,398 to 5,779. The 396 lines of the three files went, and the list, the change and `stop-waiting` take 785.
What they buy is a change with no outage, and rules that a model checks. In one run on a lightly loaded region, with its data in memory, adding a voter took 0.8 s and removing one 0.4 s.
