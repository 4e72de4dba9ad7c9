package leader

import (
	"testing"
	"time"

	"tracefold/internal/edge/position"
)

// Checking a large model takes seconds, and a death in that time used to cost a replay and a merge.
func TestADeathDoesNotUndoAModelThatIsMade(t *testing.T) {
	workers := []worker{{node: "a", session: "a", threads: 1}, {node: "b", session: "b", threads: 1}}
	st := new(position.State)
	adopt(st, nil, workers)
	obs := observation{schedule: position.Schedule{Window: time.Minute}, snap: &position.Snapshot{State: st}, census: census{workers: workers[:1], usable: []string{"a"}}}
	sealing := &position.Position{Time: int64(time.Minute)}
	if next := owners(obs, sealing); next == nil || !next.Interrupted {
		t.Errorf("before the model is made, the dead node's partitions must be replayed, with checkpoints: %+v", next)
	}
	obs.finishing = true
	if next := owners(obs, sealing); next != nil {
		t.Errorf("the commit's transaction would fail on %+v", next)
	}
}
