package test

import (
	"bytes"
	"os"
	"testing"
	"time"

	gocmp "github.com/google/go-cmp/cmp"

	"tracefold/internal/node/pki"
	"tracefold/internal/tools/load"
	"tracefold/test/essence"
)

// Regions are upgraded one at a time, after the center. Meanwhile traces cross between an old region and a new one,
// so each must find its spans' keys for the other's models. The first is upgraded with a spool and unsealed segments.
func TestRegionsAreUpgradedOneAtATime(t *testing.T) {
	t.Parallel()
	s, traffic := upReleased(t, releases[len(releases)-1], 2), lightLoad
	traffic.Regions = 2
	s.send(load.Config{Duration: window, Workload: traffic})
	_, from, to := s.recorded()
	earlier := period{from, to}
	s.awaitApplied(period{from, time.Now().Unix() + 1})

	var traces essence.Essence
	var before string
	answers := func() string {
		return s.rows("windows", earlier, "region", "start", "state", "spans", "coarsened") +
			s.rows("operations", earlier, "region", "service", "operation", "count", "errors", "p50_ns", "p99_ns") +
			s.rows("edges", earlier, "caller", "callee", "count", "errors") + s.exactCounts(earlier) + s.stacks(earlier)
	}
	began := time.Now()
	s.underLoad(80*time.Second, func() {
		s.awaitDecided(began) // and so the earlier windows are joined
		traces, before = s.essence(earlier), answers()
		s.replaceBuild(s.centers()...)
		s.trafficArrives(window)
		s.cutUntilSpooled(2 * window)
		s.replaceBuild(s.edges()...)
		s.link("r1", "heal")
		s.trafficArrives(2 * window)
		s.replaceBuild(s.Select(pki.Edge, "r2")...)
	})
	if diff := gocmp.Diff(before, answers()); diff != "" {
		t.Errorf("the earlier answers changed (-before +after):\n%s", diff)
	}
	s.must(traces.Compare(s.essence(earlier), 0.011, essence.Counts, essence.Percentiles, essence.Calls, essence.Shapes, essence.Values, essence.Tenants, essence.Bursts))

	all := s.essence(period{began.Unix() - int64(window.Seconds()), time.Now().Unix()})
	if whole, trees := all.Total(essence.Tenants), all.Total(essence.Shapes); 100*whole < 99*trees {
		t.Errorf("only %d of %d trees have one tenant and no mark", whole, trees)
	}
	for _, n := range s.Select(pki.Edge, "") {
		log, err := os.ReadFile(n.Log)
		if s.must(err); bytes.Contains(log, []byte("cannot rebuild a model")) {
			t.Errorf("%s had to send a model twice", n.Name)
		}
	}
}

func (s *system) essence(p period) essence.Essence {
	e, err := essence.Of(s.export(p.From, p.To))
	s.must(err)
	return e
}
