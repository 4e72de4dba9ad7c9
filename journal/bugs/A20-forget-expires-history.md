# A20: forgetting a center node expired history at once

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model, as a lead.

**How it showed.** A center had three large nodes and two with a small `disk_bytes`. A large one died, was forgotten, and was replaced half a minute later. By then 27,000 of 41,000 spans had expired. Without the `forget`, none did, and none does with the fix.

**Cause.** The limit goes by the number of members and by the room that most have, and a forgotten node left both at once. Only a voter's seat counted as away ([D39](D39-small-center-of-three.md)).
So a center of four equal nodes that was at its limit also lost a quarter of its history.

**Fix.** A forgotten node's offer stays in etcd for an hour. Until then the limit is the larger of two: that of the members, and that with the node as one that is away (`agreed` in `center/limits.go`).

**Cost.** A center at its limit that is shrunk on purpose has two copies of some files for another hour. After that hour, history expires to fit the members, as before.

**What was dropped.** Counting the forgotten node in any case: a small one would then lower the limit together with a small successor.

**Tests.** `TestAForgottenNodeCostsHistoryOnlyAfterAnHour` in `internal/center`, which failed before.
