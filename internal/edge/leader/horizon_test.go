package leader

import (
	"testing"

	"tracefold/internal/edge/cut"
)

func TestTheHorizonWaitsForLateCommitsWhileNobodyAsks(t *testing.T) {
	obs := observation{schedule: schedule, snap: &cut.Snapshot{State: &cut.State{Next: second(0)}}}
	for late, want := range map[int]bool{60: true, 600: false} {
		if now := second(late); horizonRuns(obs, &cut.Cut{Limit: 1}, &cut.Cut{Time: now, Proven: now}) != want {
			t.Errorf("with commits %d s late, that it runs is %v", late, !want)
		}
	}
}
