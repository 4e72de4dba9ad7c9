package shard

import (
	"testing"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
)

// A request that passed for the resend of itself, or of one that is not counted whole, could be lost.
func TestOnlyTheDigestsOfEarlierAndWholeRequestsShowAResend(t *testing.T) {
	const end = int64(time.Minute)
	own := position.Digests{LabelBytes: 1}
	for name, c := range map[string]struct {
		file  position.Digests
		state position.State
		since int64
		want  bool
	}{
		"of an earlier window":       {own, position.State{}, end, true},
		"of the range's own window":  {own, position.State{}, end - 1, false},
		"of c298602d":                {position.Digests{}, position.State{}, end, false},
		"of another history":         {position.Digests{LabelBytes: 1, TakenOver: true}, position.State{}, end, false},
		"with a part that is unread": {own, position.State{Skipped: map[segment.ID]position.UnreadRange{"a": {Since: end - 1}}}, end, false},
		"with a part set aside":      {own, position.State{Deferred: []position.Deferred{{Arrivals: []int64{end - 1}}}}, end, false},
	} {
		c.state.Next = 3 * end
		if got := endsBy(position.Schedule{Window: time.Minute}, c.state.WholeBefore(c.since))(&c.file); got != c.want {
			t.Errorf("a file %s is trusted: %v", name, got)
		}
	}
}
