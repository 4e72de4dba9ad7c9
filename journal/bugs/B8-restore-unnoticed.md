# B8: a restore of both ends was not noticed

**Status:** fixed. With a single region, snapshots of every device are among the [limits](../../docs/reference/promises.md#what-is-not-promised).

**Found by** an independent test of the operator's tools, run by a model; also a model's reading of this journal ([lost-names](../lost-names.md)).

**How it showed.** A window that had shown 580 spans showed 480, unmarked.

**Cause.** A restore is told by the creation time of a file. The first release recorded that of the lock file, which a restore in place leaves alone.

**Fix.** The upgrade replaces the lock file.

**Snapshots of every device** keep all such times, so to the region and the center they are a power cut. We wrote that only a witness outside the installation could tell, and overlooked the other regions.
Each of them finds that the center lacks windows that it had confirmed. The ledger now records that period. It also records when a window's sealer started, if that was after the window began, which is the end of an outage.
A region with an outage that overlaps such a period is marked as for any restore, from 24 hours before it (`center/ledger/restored.go`).

| Option | Result |
|---|---|
| Write the marks when the witness delivers, as proposed | Not built. The restored region may deliver later, or at the same moment through another node |
| Find outages by their marks | Not built. It would parse sentences |
| Work the marks out in each view, from the two recorded facts | Chosen. The order of the deliveries does not matter |

With real processes, two regions and ext4 images that were copied and put back, a window had 10 of its 20 spans. 732badbd showed it as complete, and it is now marked. After a plain power cut it had all 20 and no mark.

**Cost.** A region that was really down while the center alone was restored gets a false mark.

**What no system can fix.** With one region, or with all of them put back, every byte is as after a power cut.

**Tests.** `TestAStateOfTheFirstReleaseThatIsPutBackIsACopy` in `internal/node/coord`, and `TestASnapshotOfARegionAndTheCenterIsMarkedIfAnotherRegionCanTell` in `internal/center/ledger`.
The second replaces `TestASnapshotOfEveryDeviceIsNoticed`, which was expected to fail, and asked a lone voter for what it cannot know.
