package leader

import (
	"reflect"
	"testing"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/edge/shard"
	"tracefold/internal/link/coverage"
	"tracefold/internal/node/coord"
)

func TestARecordOfConsumedBytesStaysWhileTheyMayBeReadAgain(t *testing.T) {
	of := func(window int, id segment.ID) *position.Consumed {
		return &position.Consumed{ID: coverage.ID(id), Window: second(window), Partly: []position.ByteRange{{Segment: id, From: 10, To: 20}}}
	}
	spent, skippedLater, legacy := of(20, "spent"), of(30, "skipped later"), of(0, "lost long ago")
	legacy.ID = "window 0"
	snap := &position.Snapshot{
		State: &position.State{
			Next: second(1000), AwaitLost: []int64{second(0)}, Base: map[segment.ID]int64{"skipped": 30, "skipped later": 30, "lost": 10},
			Skipped:  map[segment.ID]position.UnreadRange{"skipped": {From: 10}, "skipped later": {From: 20}},
			Retained: []position.Retained{{Window: second(990), Segments: map[segment.ID]position.UnreadRange{"retained": {From: 10}}}},
		},
		Positions: []*position.Position{{
			Seq: 1, Since: second(1000), Time: second(1016),
			Ranges: []position.Range{{Segment: "again", To: 30, Again: true}}, UnknownLength: []position.UnknownLength{{Segment: "lost", Lost: true}},
		}},
		Consumed: []*position.Consumed{legacy, of(10, "skipped"), spent, skippedLater, of(40, "lost"), of(50, "again"), of(980, "retained")},
	}
	c := newCommit(schedule, snap, []shard.Result{{Took: coverage.Ranges{{Segment: "again", To: 30}}}}, nil, nil)
	if got, want := c.updateConsumed(), []coord.Op{c.consumed.Put(), spent.Delete(), skippedLater.Delete()}; !reflect.DeepEqual(got, want) {
		t.Errorf("the commit writes %v, want %v", got, want)
	}
}

// The cuts had named 30 bytes, and the copy that is left has 20.
func TestWhatALostSegmentLacksStaysUncommitted(t *testing.T) {
	snap := &position.Snapshot{
		State: &position.State{Next: second(1000), Base: map[segment.ID]int64{"lost": 30}, Skipped: map[segment.ID]position.UnreadRange{"lost": {From: 10, Since: second(900)}}},
		Positions: []*position.Position{{
			Seq: 1, Since: second(1000), Time: second(1016),
			Ranges: []position.Range{{Segment: "lost", From: 10, To: 20, Since: second(900), Again: true}}, UnknownLength: []position.UnknownLength{{Segment: "lost", Lost: true}},
		}},
	}
	snap.State = &newCommit(schedule, snap, nil, nil, nil).state
	if from, _ := unreadOf(snap, "lost"); from != 20 {
		t.Errorf("a copy that turns up would be read from %d", from)
	}
}
