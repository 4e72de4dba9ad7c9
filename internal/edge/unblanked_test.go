package edge

import (
	"testing"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
)

func TestOnlyAProfileThatAnEarlyReleaseMayHaveTakenGoesToItsPartition(t *testing.T) {
	for name, c := range map[string]struct {
		receipt string
		end     time.Duration
		want    uint64
	}{
		"committed by 732badbd":     {"", 30 * time.Second, 2},
		"left unsealed by 732badbd": {"", 135 * time.Second, 2},
		"from after the upgrade":    {"", 4 * time.Minute, 1},
		"committed by c298602d":     {"receipt", 30 * time.Second, 1},
	} {
		profiles := []record.Profile{{End: int64(c.end), Route: 1, Unblanked: 2}}
		committed := []*position.Fingerprints{{Receipt: c.receipt, Files: make([]position.FingerprintFile, 1)}}
		if routeUnblanked(profiles, &position.Snapshot{Fingerprints: committed}, position.Schedule{Window: time.Minute, Grace: 20 * time.Second}); profiles[0].Route != c.want {
			t.Errorf("one %s has the route %d", name, profiles[0].Route)
		}
	}
}

func TestAProfileOfAnEarlyReleasesBacklogGoesToItsPartition(t *testing.T) {
	snap := &position.Snapshot{State: &position.State{UnblankedUntil: int64(5 * time.Minute)}}
	for end, want := range map[time.Duration]uint64{0: 2, 4 * time.Minute: 2, time.Hour: 1} {
		profiles := []record.Profile{{End: int64(end), Route: 1, Unblanked: 2}}
		if routeUnblanked(profiles, snap, position.Schedule{Window: time.Minute}); profiles[0].Route != want {
			t.Errorf("one that ends at %s has the route %d", end, profiles[0].Route)
		}
	}
}

// c298602d has committed the backlog that 732badbd left.
func TestAProfileGoesToItsPartitionAcrossTwoUpgrades(t *testing.T) {
	testenv.KnownBug(t, "L87", `it has the route 1`)
	profiles := []record.Profile{{End: int64(4 * time.Minute), Route: 1, Unblanked: 2}}
	committed := []*position.Fingerprints{{Accepting: 5 * time.Minute, Files: make([]position.FingerprintFile, 1)}}
	if routeUnblanked(profiles, &position.Snapshot{Fingerprints: committed}, position.Schedule{Window: time.Minute}); profiles[0].Route != 2 {
		t.Errorf("it has the route %d", profiles[0].Route)
	}
}
