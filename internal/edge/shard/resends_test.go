package shard

import (
	"testing"
	"time"

	"tracefold/internal/edge/cut"
	"tracefold/internal/edge/segment"
)

// A request that passed for the resend of itself, or of one that is not counted whole, could be lost.
func TestOnlyTheDigestsOfEarlierAndWholeRequestsShowAResend(t *testing.T) {
	const end = int64(time.Minute)
	own := cut.Digests{LabelBytes: 1}
	for name, c := range map[string]struct {
		file  cut.Digests
		state cut.State
		since int64
		want  bool
	}{
		"of an earlier window":       {own, cut.State{}, end, true},
		"of the range's own window":  {own, cut.State{}, end - 1, false},
		"of c298602d":                {cut.Digests{}, cut.State{}, end, false},
		"of another history":         {cut.Digests{LabelBytes: 1, TakenOver: true}, cut.State{}, end, false},
		"with a part that is unread": {own, cut.State{Skipped: map[segment.ID]cut.Skip{"a": {Since: end - 1}}}, end, false},
		"with a part set aside":      {own, cut.State{Aside: []cut.Aside{{Arrivals: []int64{end - 1}}}}, end, false},
	} {
		c.state.Next = 3 * end
		if got := endsBy(cut.Schedule{Window: time.Minute}, wholeBefore(&c.state, c.since))(&c.file); got != c.want {
			t.Errorf("a file %s is trusted: %v", name, got)
		}
	}
}
