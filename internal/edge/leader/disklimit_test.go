package leader

import (
	"testing"

	"tracefold/internal/edge/position"
)

func TestARefusalForOneNodesShareNamesTheFingerprints(t *testing.T) {
	obs := observation{schedule: schedule, live: 3}
	obs.disk = 1 << 30
	last := &position.Position{DiskLimit: position.DiskLimit{Share: 1000}}
	for taken, want := range map[int64]string{1000: position.TooFast, 999: ""} {
		c := &position.Position{Refused: 1}
		if c.DiskLimit = nextDiskLimit(obs, last, c, taken); c.Refusal() != want || c.DiskLimit.Paused {
			t.Errorf("after %d spans: %q, %+v", taken, c.Refusal(), c.DiskLimit)
		}
	}
}
