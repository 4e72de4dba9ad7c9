# D120: after a loss of data, edges that started were never ready

**Status:** fixed.

**Found by** a fault case in which more edges lose their disks than the copies cover. No release had this bug.

**How it showed.** Replaced edges failed `/readyz` for good, with `1 segments are short of a copy`. A load balancer would have sent them nothing.

**Cause.** A lost segment's record stays after the segment is dropped, in case a longer copy turns up. Its files are deleted, so it is never repaired. A starting edge still waited for it to have three holders.

**Fix.** Readiness leaves out those records, as draining already did. Nothing else outside the Keeper reads the records.

**Tests.** `TestNoNodeWaitsForALostSegmentThatIsDropped` in `internal/edge/segment`, which failed before.
