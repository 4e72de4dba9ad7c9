# Chunks, owners and the manifest

## The problem

The merge was one attempt with a random name. Any failure threw all of it away, and after two the leader merged alone. Owners forgot their work after 10 minutes, so a longer merge could never end.
Under a quick rolling restart of 40 edges a window was applied 17 to 45 s after its seal, not 1 to 4. And 64 was at once the file's layout, the unit of work and the width of a bit mask.

## What we chose

`test/models/commit.pml` has the rules. A chunk's name says all about it, and every request to an owner carries the manifest for its slot. So an owner has no state that anybody relies on:
asked to encode a slot that it never offered, it merges it first. That one property removed the attempt's name, the timer, and the special case of merging alone. Owners let go when they see the commit.

The manifest is known when the seal begins, since each slot gets exactly one more chunk. We first meant to take it from the shard's result, which would have made the merge wait for the whole seal and for the fingerprint file.

Slots go to whoever is free, largest first, and stay with that owner for a second attempt. We first ordered them by how long their last offer took. That time includes waiting for the shards, so a slot that was sealed late would be
asked for early, and wait longer still. They are now ordered by bytes, as the shards seal them.

A region of over 64 nodes has more slots, which take only trees. With 256 slots a small model grew by 0.3%. It has not been run on that many nodes. One service's values and profiles are still in one slot.

Shards make chunks during the window, and [owners fetch them then](owners-speed.md#memory-and-bytes-at-the-seal).

## Rolling restarts

14 edges on one busy machine, 15,000 spans/s, windows of 20 s. Nine edges are restarted in turn for 80 s, each 1 s after the last is ready. One run each.

| Build, signal | Restarts | Seconds from each seal to the center | Machine's load |
|---|---|---|---|
| First release, SIGTERM | 41 | 1, 29, 10, 3, 3 | 45 |
| First release, SIGKILL (a restart took 7 s) | 11 | 1, 1, 1, 1 | 76 |
| Owners keep their slots and chunks, SIGKILL | 40 | 22, 5, 6, 28 | 215 |
| That, and no pause before the next attempt, SIGKILL | 41 | 3, 7, 4, 2 | 42 |
| That, SIGTERM: a node takes data for some seconds, then waits for the commit | 9 | 2, 2, 1, 3 | 48 |

The loads differ too much to say what each change gains by itself.

**Our guess was wrong that keeping the owners' work would be enough.** Each node is a shard as well as an owner. Its successor's chunks change every slot, and a merge cannot subtract. So a commit still needs one gap between
deaths that is as long as a replay and a merge. The log showed gaps of 1.1 s, of which the leader slept 0.5 s; it no longer does. A node that is told to stop now makes that gap itself.

Nodes that are killed faster than that still put off the commit. Committing a dead shard's chunks, if the owners happen to have them all, would help a little. It needs the commit to replace that shard's successors too, which is a change to the model, and we left it.

### On 40 edges

The case that began this: the 35 edges that come last are restarted in turn, each 1 s after the last is ready. 40 edges share 8 cores, with windows of 20 s, a grace of 10 s and `load --rate 15000`.
One run each, on a busy machine (load 70 to 160), whose other work reached those cores too. The times are of the windows that were sealed during the restarts.

| Build, signal | The restarts took | Seconds from seal to commit | To the center | Windows marked for push-back |
|---|---|---|---|---|
| First release, SIGTERM | 93 s | 48 to 101 | 59 to 126 | 3 |
| 5cd6c29, SIGTERM | 525 s | 3 to 6 | 9 to 20 | none |
| The same, with no `stop_delay` | 105 s | 3 to 10 | 10 to 24 | none |
| 5cd6c29, SIGKILL | 83 s | **35 to 83** | **63 to 110** | 2 |

The window before the restarts took 3 to 10 s to its commit in each run, so an orderly restart now costs nothing that we could measure, also at the old pace. `check` found every count right in all four runs.
A kill every 2.4 s still holds up all commits until it ends.
