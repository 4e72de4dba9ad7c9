package leader

import (
	"reflect"
	"slices"
	"testing"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/node/coord"
)

func TestARecordOfConsumedBytesStaysWhileTheyMayBeReadAgain(t *testing.T) {
	of := func(window int, id segment.ID) *position.Consumed {
		return &position.Consumed{Window: second(window), Partly: []position.ByteRange{{Segment: id, From: 10, To: 20}}}
	}
	spent, skippedLater := of(20, "spent"), of(30, "skipped later")
	snap := &position.Snapshot{
		State: &position.State{
			Next: second(1000), AwaitLost: []int64{second(0)}, Base: map[segment.ID]int64{"skipped": 30, "skipped later": 30, "lost": 10},
			Skipped: map[segment.ID]position.UnreadRange{"skipped": {From: 10}, "skipped later": {From: 20}},
		},
		Positions: []*position.Position{{
			Seq: 1, Since: second(1000), Time: second(1016),
			Ranges: []position.Range{{Segment: "again", To: 30, Again: true}}, UnknownLength: []position.UnknownLength{{Segment: "lost", Lost: true}},
		}},
		Consumed: []*position.Consumed{of(0, "lost long ago"), of(10, "skipped"), spent, skippedLater, of(40, "lost"), of(50, "again"), of(990, "recent")},
	}
	c := newCommit(schedule, snap, nil, nil, nil)
	if want := []coord.Op{c.consumed().Put(), skippedLater.Delete(), spent.Delete()}; !reflect.DeepEqual(c.consumedOps, want) {
		t.Errorf("the commit writes %v, want %v", c.consumedOps, want)
	}
	if want := []int64{second(40), second(0)}; !slices.Equal(c.state.AwaitLost, want) {
		t.Errorf("lost segments hold %v, want %v", c.state.AwaitLost, want)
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
