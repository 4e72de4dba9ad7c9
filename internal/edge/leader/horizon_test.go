package leader

import (
	"testing"

	"tracefold/internal/edge/position"
)

func TestTheHorizonWaitsForLateCommitsWhileNobodyAsks(t *testing.T) {
	obs := observation{schedule: schedule, snap: &position.Snapshot{State: &position.State{Next: second(0)}}}
	for late, want := range map[int]bool{60: true, 600: false} {
		if now := second(late); horizonRuns(obs, &position.Position{Limit: 1}, &position.Position{Time: now, Proven: now}) != want {
			t.Errorf("with commits %d s late, that it runs is %v", late, !want)
		}
	}
}
