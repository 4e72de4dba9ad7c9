# L1072: lowering `replicas` of a full center ends its pods before they have drained, and deleting their volumes loses windows

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the operator's tools, on 0ab53f81.

**How bad.** Loss of confirmed history, in the middle of the range. It shows as lost. Plain use is enough, if the center is at its disk limit and shrinks by half.

**Promise.** "A pod stays `Terminating` until the others have its data, and you can then delete its volume" (`docs/guide/kubernetes.md`).

**Cause.** All surplus pods leave at once. If the others cannot hold two copies, `hasRoomFor` in `store/share.go` stops the copying, even of files that only the leaving pods have. History expires to fit only after more than an hour (`roomMemory` in `center/room.go`). The chart's `drainSeconds` is one hour, so the pods end first.

**What was scaled.** The script shrinks eight nodes of 20 MB to three, and ends the nodes once the drain has stood still for 90 s. It then deletes their data and forgets them. The hour is from reading. By arithmetic, six to three is enough with the chart's 200 GiB.

**Runs.** `shrunk_center_loses_history`, 3 of 3 runs, with one or two of about twenty windows lost. From eight nodes to six, nothing was lost.

**Tests.** `upkeep/shrunk_center_loses_history` is expected to fail.
