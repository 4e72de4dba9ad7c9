package segment

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "tracefold_segment_" + name + "_total", Help: help})
}

var (
	ackedBytes    = counter("acknowledged_bytes", "Bytes that this node wrote and two nodes synced.")
	groupCommits  = counter("group_commits", "Groups of frames that this node committed.")
	hedges        = counter("hedges", "Group commits that were slow enough to call on the third holder.")
	retries       = counter("retries", "Frames written again because their segment failed.")
	failedStreams = counter("failed_streams", "Holders that this node's writer gave up on.")
	syncs         = counter("syncs", "Syncs of appended frames on this node.")
	damagedCopies = counter("damaged_copies", "Copies on this node that failed their checksums.")
	repairedBytes = counter("repaired_bytes", "Bytes that this node fetched to complete or repair its copies.")
	fencings      = counter("fencings", "Segments that this node fenced as leader.")
)
