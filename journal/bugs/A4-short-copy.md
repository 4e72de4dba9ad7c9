# A4: a short or missing copy closed a segment

**Status:** fixed.

**Found by** an independent test of disk faults, run by a model.

**How it showed.** After a power cut one edge came back without its newest segment files, and another came late. 420 of a window's 6,900 acknowledged spans were never counted, with no mark, and the whole copy was deleted.

**Cause.** The keeper closed a segment on the answers of two holders, and took the length of a file for what its holder had confirmed. No file meant nothing confirmed.

**Fix.** A holder lists itself in the segment's record before it confirms anything, and says how its file ends: proven, torn or missing. `record.ackedAtMost` is the one place that bounds what was acknowledged. It believes a listed holder only with a proven end, or with a torn one once no other holder can still answer.

**Cost.** One more write to etcd for each holder of each segment, and up to three that lose the race. The record has version 2. After a power loss that tore a file, the segment is Stuck until the third holder is back or gone; what the other two have is counted meanwhile.

**What it left** was [A18](A18-short-tail.md), which is fixed.

**Considered, or wrong at first.** To distrust every holder without a file needs no write, but marks a loss whenever a holder with a full disk restarts. To take a trailer's `to` for the copy's end lost a frame that was written anew after a failed sync; `TestFailedSyncIsNeverTakenForSuccess` caught it.

**Tests.** `TestAShortCopyDoesNotCloseASegment` and `TestADeletedLastCopyIsReportedLost` in `internal/edge/segment`; the case `disks/short_copy_closes_segment`. `TestTornTailIsToldFromDamage` let a torn copy close a segment while its writer was only down. It now expects the wait, and tells the two apart once the writer's disk is replaced. `TestABadTailWaitsForAWriterThatReturns` has the writer that returns with its disk.

## What deletes, overwrites or declares lost

| Where | What | Evidence |
|---|---|---|
| `segment/mend.go`, `close` | Fixes a length, or deletes an empty segment's record | The bound above, after the record is fenced |
| `close` and `repair` | Lost | Every holder has answered without an I/O error, or has left the group by etcd's word, or an operator gave it up; no other live node has a copy |
| `segment/keeper.go`, `Drop` | Deletes a record | It is closed, and the leader has committed or marked all of it |
| `question`, and `holder.remove` | Deletes a copy | Its record cannot have been lost, or this keeper saw it, and a later read of etcd lacks it. For any other see A7 |
| `segment/copy.go`, `extend` | Overwrites a copy | Frames that are verified for that offset |
| `store/read.go`, `search` | Lost | Every listed member and every live one denies a copy, and the record did not change meanwhile |
| `store/repair.go` | Deletes a surplus copy | Enough live holders are listed, each after its sync |
| `store/store.go`, `collect` | Deletes a copy | Its name was seen to go, or its ticket expired without one; never an orphan |
| `store/orphans.go`, `Abandon` | Deletes an orphan | Its owner's word |
| `store/copies.go` | Deletes a temporary file, or a copy whose write failed | It was never confirmed |
