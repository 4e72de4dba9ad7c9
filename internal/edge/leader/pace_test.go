package leader

import (
	"testing"

	"tracefold/internal/edge/cut"
)

func TestARefusalForOneNodesShareNamesTheFingerprints(t *testing.T) {
	obs := observation{schedule: schedule, live: 3}
	obs.disk = 1 << 30
	last := &cut.Cut{Pace: cut.Pace{Share: 1000}}
	for taken, want := range map[int64]string{1000: cut.TooFast, 999: ""} {
		c := &cut.Cut{Refused: 1}
		if c.Pace = nextPace(obs, last, c, taken); c.Refusal() != want || c.Pace.Paused {
			t.Errorf("after %d spans: %q, %+v", taken, c.Refusal(), c.Pace)
		}
	}
}
