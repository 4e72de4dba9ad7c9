package test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/tools/cluster"
	"tracefold/test/audit"
)

// The first outage is the one that TestMixedFaults found with the seed 51877:
// most voters die for 9 s, and what stays up cannot store.
func TestShortOutagesAreMarked(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	var middles []time.Time
	record := s.audited(audit.Config{}, func(*audit.Audit) {
		middles = append(middles, time.Now().Add(5*time.Second))
		s.killFor(9*time.Second, s.edges()[:2]...)
		betweenFaults(2 * window)
		middles = append(middles, time.Now().Add(3*time.Second))
		s.pause(6*time.Second, s.edges()...)
	})
	for _, w := range finalWindows(record) {
		down := slices.ContainsFunc(w.Incomplete, func(why string) bool { return strings.Contains(why, "was down") })
		if !down && slices.ContainsFunc(middles, func(t time.Time) bool { return t.Truncate(window).Equal(w.Start) }) {
			t.Errorf("%v lies in an outage", w)
		}
	}
}

func TestADeadLeaderMakesNoLiveNodeRefuse(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	var dead cluster.Process
	record := s.audited(audit.Config{}, func(*audit.Audit) {
		dead = s.leader()
		s.kill(dead)
		faultLasts(settle)
	})
	for _, try := range record.Attempts {
		if try.Edge != dead.HTTP && try.Outcome == audit.Refused {
			t.Errorf("%+v", try)
		}
	}
}
