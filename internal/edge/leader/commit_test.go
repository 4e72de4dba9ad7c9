package leader

import (
	"math"
	"testing"
	"time"

	"tracefold/internal/edge/cut"
	"tracefold/internal/edge/segment"
	"tracefold/internal/edge/shard"
)

func TestLossMarksEveryWindowThatALateSpanCanReach(t *testing.T) {
	now := time.Date(2026, 1, 2, 12, 0, 0, 0, time.UTC)
	c := &commit{window: now.UnixNano(), seal: &cut.Cut{Time: now.Add(time.Minute).UnixNano()}}
	c.noteLost("segment", cut.Doubt{From: c.window, To: c.seal.Time})
	c.noteResult(shard.Result{Blind: true})
	if len(c.notes) != 2 {
		t.Fatal(c.notes)
	}
	for _, n := range c.notes {
		if n.From.After(now.Add(-24 * time.Hour)) {
			t.Errorf("%q reaches back only to %v", n.Reason, n.From)
		}
	}
}

// Two segments of one time may hold the same span, and come back an hour apart.
func TestFingerprintsOfReturnedDataOutliveTheDoubtsOfItsTime(t *testing.T) {
	schedule := cut.Schedule{Window: time.Minute, Grace: 20 * time.Second}
	commitAt := func(minute time.Duration, doubts map[segment.ID]cut.Doubt, ranges ...cut.Range) *commit {
		start := minute * time.Minute
		snap := &cut.Snapshot{State: &cut.State{Next: int64(start), Doubts: doubts}}
		for i, at := range []time.Duration{start + time.Second, start + 80*time.Second} {
			snap.Cuts = append(snap.Cuts, &cut.Cut{Seq: uint64(i + 1), Time: int64(at), Accepting: at, Unsure: []cut.Unsure{{Segment: "b", Since: math.MaxInt64}}})
		}
		snap.Cuts[0].Ranges = ranges
		return newCommit(schedule, snap, nil)
	}
	old := cut.Doubt{Accepting: time.Minute}
	returned := commitAt(30, map[segment.ID]cut.Doubt{"a": old, "b": old}, cut.Range{Segment: "a", To: 1})
	files := &cut.Fingerprints{Accepting: returned.seal.Accepting, Reach: returned.reach()}
	waiting := commitAt(90, map[segment.ID]cut.Doubt{"b": old})
	if waiting.expired(files) || !commitAt(90, nil).expired(files) || !waiting.expired(&cut.Fingerprints{Accepting: files.Accepting}) {
		t.Errorf("%+v must be kept just while the other segment is in doubt, and other windows' files must not", files)
	}
}

func TestWindowsStayMarkedIfTheirDataReturnsTooLateToCountInThem(t *testing.T) {
	for hours, marks := range map[time.Duration]int{23: 0, 25: 1} {
		c := &commit{done: []*cut.Cut{{Seq: 1, Time: int64(hours * time.Hour)}}}
		c.state.Doubts = map[segment.ID]cut.Doubt{"a": {To: int64(time.Minute)}}
		if c.settleDoubts(); len(c.resolved) != 1 || len(c.notes) != marks {
			t.Errorf("after %d hours: lifted %v, marked %v", hours, c.resolved, c.notes)
		}
	}
}
