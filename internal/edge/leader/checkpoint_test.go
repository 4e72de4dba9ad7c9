package leader

import (
	"testing"
	"time"

	"tracefold/internal/edge/cut"
)

// Checking a large model takes seconds, and a death in that time used to cost a replay and a merge.
func TestADeathDoesNotUndoAModelThatIsMade(t *testing.T) {
	workers := []worker{{node: "a", session: "a", lanes: 1}, {node: "b", session: "b", lanes: 1}}
	st := new(cut.State)
	adopt(st, nil, workers)
	obs := observation{schedule: cut.Schedule{Window: time.Minute}, snap: &cut.Snapshot{State: st}, census: census{workers: workers[:1], usable: []string{"a"}}}
	sealing := &cut.Cut{Time: int64(time.Minute)}
	if next := owners(obs, sealing); next == nil || !next.Interrupted {
		t.Errorf("before the model is made, the dead node's partitions must be replayed, with checkpoints: %+v", next)
	}
	obs.finishing = true
	if next := owners(obs, sealing); next != nil {
		t.Errorf("the commit's transaction would fail on %+v", next)
	}
}
