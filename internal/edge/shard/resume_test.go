package shard

import (
	"testing"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/span/record"
)

func TestRecordsAreResumedThoughEveryCutSealsAWindow(t *testing.T) {
	s := newScript(t)
	s.obs.schedule = position.Schedule{Window: time.Second}
	s.obs.snap.State.Deferred = []position.Deferred{{Name: "x", Partitions: record.PartitionSet{1}}}
	s.positions(1).want("load, read 1, seal, open, resume x, wait")
}
