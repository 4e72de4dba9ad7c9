package leader

import (
	"testing"
	"time"

	"tracefold/internal/edge/cut"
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
