package shard

import (
	"testing"
	"time"

	"tracefold/internal/edge/cut"
	"tracefold/internal/span/record"
)

func TestRecordsAreResumedThoughEveryCutSealsAWindow(t *testing.T) {
	s := newScript(t)
	s.obs.schedule = cut.Schedule{Window: time.Second}
	s.obs.snap.State.Aside = []cut.Aside{{Name: "x", Partitions: record.PartitionSet{1}}}
	s.cuts(1).want("load, read 1, seal, open, resume x, wait")
}
