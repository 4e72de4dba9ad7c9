# D8: one full disk stops a group

**Status:** open.

**Found by** an independent test of disk faults, run by a model.

**How it shows.** A region with two sound edges took nothing for as long as the disk was full. A single center failed every query from etcd's next snapshot on.

**Cause.** The hook for etcd's fatal errors blocks until the disk takes a note (`node/coord/fatal.go`), while heartbeats go on, so nobody is elected.

**Tests.** Expected to fail: the scripts `disks/full_disk_stops_group` and `disks/full_center_stops_answering` in `test/cases`.
