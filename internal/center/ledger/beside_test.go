package ledger

import (
	"testing"
	"time"

	"tracefold/internal/link"
	"tracefold/internal/link/spool"
)

func TestASalvagedMergedRecordMissesNoAnswers(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	later := &answered{asked{Cursor: link.Cursor{"r2": start}}, map[int64]uint32{start.UnixMilli(): 1}}
	for state, want := range map[*mergedState]int{nil: 1, {}: 0} {
		windows := []*orphanFiles{{label: label{Entry: spool.Entry{Start: start}, State: state}}, {label: label{Answered: later}}}
		if got := new(Region).lastAsked(windows).Missed; len(got) != want {
			t.Errorf("merged (%v), it has the marks %v", state != nil, got)
		}
	}
}
