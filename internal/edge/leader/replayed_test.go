package leader

import (
	"slices"
	"testing"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
)

// One writer's frames are all in a cut that the backup has.
func TestEveryWriterOfABackupIsReplayed(t *testing.T) {
	snap := &position.Snapshot{State: &position.State{Next: second(1000)}, Positions: []*position.Position{
		{Since: second(1000), Time: second(1001), Ranges: []position.Range{{Segment: "whole-1", Writer: "whole"}}},
		{Since: second(1001), Time: second(1008), Ranges: []position.Range{{Segment: "tail-1", Writer: "tail", Recovered: true}, {Segment: "new-1", Writer: "new"}}},
	}}
	got, _ := replayed(schedule, snap, func(id segment.ID) bool { return id == "new-1" })
	if !slices.Equal(got.Writers, []string{"tail", "whole"}) {
		t.Errorf("the late spans of all but %v are set aside", got.Writers)
	}
}
