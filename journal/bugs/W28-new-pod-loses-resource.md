# W28: a new pod lost its resource once the dictionary was full

**Status:** fixed.

**Found by** an independent test of senders and clients, run by a model.

**How it showed.** After 25,000 recurring user ids, 50 spans of a new pod lacked their pod, node and zone. Their window was flagged, but a search for that pod said that there was none.

**Cause.** Spans' values could take all of a service's share of the dictionary, or all of the dictionary. A resource without a code is cut at 1 KiB, and the attributes past that left no trace.

**Fix.** Resources are sure of 1.5 MiB for each service and 48 MiB in all, whatever values have taken. A resource that is still cut short keeps the remaining keys as opaque, in as many bytes again, so a search knows that it lacks their values.

**Cost.** A dictionary that values have filled can grow by up to half, until it is replaced five minutes after its start.

**Tests.** `TestValuesLeaveRoomForANewPod` and `TestAResourceThatIsCutShortKeepsItsKeys` in `internal/span/record`, and `readers/new_pod_loses_resource` in `test/cases`.
