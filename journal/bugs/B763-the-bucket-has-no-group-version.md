# B763: an older release could rebuild a center from a bucket with newer formats

**Status:** open.

**Found by** a model that read the code of rolling upgrades. Its attempt to show it on real processes was spoiled by a clash between two S3 servers.

**How it would show.** A center's upgrade is finished, and it then loses every disk. If the operator starts the older release on the empty nodes, they form a group at the older version, and rebuild from the bucket. Files in newer formats then cannot be read.

**Cause.** The group version is in etcd and on each disk, but not in the bucket's snapshots. No release has a second group version yet.

**What a fix needs.** The snapshot should state the version, and a rebuild should refuse one that its build does not support.

**Tests.** `bucket/rebuild_ignores_group_version --older` is expected to fail. It shows that the older build rebuilds and serves, but has no file that this build cannot read.
