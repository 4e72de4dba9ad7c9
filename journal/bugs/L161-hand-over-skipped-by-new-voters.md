# L161: the hand-over was skipped if the group had a third node

**Status:** fixed.

**Found by** an independent test of 1672ed94, run by a model.

**How it showed.** A center of three had one voter. Its machines were replaced in turn, each once all were ready. All earlier history was lost: 3,480 of 8,880 spans.

**Cause.** [L152](L152-only-voter-ready-without-data.md)'s wait was only for a node that is no voter, beside one voter. The new voter made the two holders voters at once.

**Fix.** Readiness no longer looks at the shape of the group. A disk that is new to the group [waits until any one node could be lost](../when-a-node-may-go.md). The same steps then lost none of 8,640 spans.

**Tests.** `TestMachinesReplacedInTurnKeepNamelessFiles` in `internal/node`, and `TestAnOperatorsStepsLoseNothing`.
