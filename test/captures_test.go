package test

import (
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/model"
	"tracefold/internal/node/pki"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/check"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/load/sent"
)

// The public captures go through a real Collector in front of each edge, while every edge and one center node are killed in turn.
// A Collector confirms spans from its own queue, and resends what a dying edge did not answer, so each must count exactly once.
func TestRealCapturesThroughCollectorsWhileNodesAreKilled(t *testing.T) {
	replayThroughCollectors(t, 1, func(s *system) {
		for _, n := range append(s.edges(), s.centers()[1]) {
			s.killFor(window, n)
		}
	})
}

// Both regions get the same traces, so each must count its own, though the center sees every id twice.
func TestRealCapturesInTwoRegionsWhileNodesAreKilledPausedAndCutOff(t *testing.T) {
	replayThroughCollectors(t, 2, func(s *system) {
		first, second, centers := s.edges(), s.Select(pki.Edge, "r2"), s.centers()
		s.link("r2", "cut")
		s.killFor(window, first[0], second[1])
		s.pause(2*window, first[1], second[2], centers[0])
		s.link("r2", "heal")
		s.link("r1", "cut")
		s.killFor(window, centers[2], second[0])
		s.link("r1", "heal")
	})
}

// replayThroughCollectors sends the captures to each of some regions of three edges, runs faults meanwhile, and wants exact counts.
func replayThroughCollectors(t *testing.T, regions int, faults func(*system)) {
	testenv.Program(t, "otelcol")
	files := testenv.Captures(t, "traces/*.gz")
	s := up(t, cluster.Local{Regions: regions, Edges: 3, Centers: 3})
	collectors := slices.Clone(s.regions)
	for i, region := range collectors {
		collectors[i].Nodes = nil
		for _, edge := range s.Select(pki.Edge, region.Name) {
			collectors[i].Nodes = append(collectors[i].Nodes, agent(t, edge.OTLPGRPC))
		}
	}

	// The load reads all the files before it sends, so the first fault waits for its first second.
	flowing := make(chan struct{})
	begin := sync.OnceFunc(func() { close(flowing) })
	var faulting sync.WaitGroup
	defer faulting.Wait()
	defer begin()
	faulting.Go(func() {
		<-flowing
		faults(s)
	})
	report := s.send(load.Config{Regions: collectors, Replay: files, Duration: 10 * window, OnSecond: func(load.Second) { begin() }})
	faulting.Wait()

	// What waited in a Collector's queue arrives late, after its own windows were applied.
	distinct := s.distinctSpans() * int64(regions)
	await(t, "the Collectors' queues to be counted", func() bool { return s.spansAtCenter() >= distinct })
	result := s.check(check.Config{})
	s.requireOnlyFlag(model.GaveUpJoins) // a killed shard forgets the parents that it saw, and says so
	if result.Unacknowledged > 0 || result.Spans != distinct || distinct >= report.Spans {
		t.Errorf("%d spans were sent, %d of them distinct; %d were checked and %d not acknowledged", report.Spans, distinct, result.Spans, result.Unacknowledged)
	}
}

// requireOnlyFlag fails the test if any service is coarsened in another way.
func (s *system) requireOnlyFlag(allowed string) {
	var answer struct {
		Windows []struct {
			Start    time.Time
			Services []struct {
				Service string
				GaveUp  []string `json:"gave_up"`
			} `json:"coarsened_services"`
		}
	}
	s.get("/tracefold/v1/windows?"+lastDay().query(), &answer)
	for _, w := range answer.Windows {
		for _, flagged := range w.Services {
			if !slices.Equal(flagged.GaveUp, []string{allowed}) {
				s.t.Errorf("at %s, %s gave up %q", w.Start, flagged.Service, flagged.GaveUp)
			}
		}
	}
}

func lastDay() period {
	now := time.Now()
	return period{now.Add(-24 * time.Hour).Unix(), now.Unix()}
}

// spansAtCenter adds up the last day's operations.
func (s *system) spansAtCenter() (spans int64) {
	var answer api.Operations
	s.get("/tracefold/v1/operations?"+lastDay().query(), &answer)
	for _, o := range answer.Operations {
		spans += int64(o.Count)
	}
	return spans
}

// distinctSpans counts the spans of the first record, without the repeats that the captures have.
func (s *system) distinctSpans() int64 {
	file, err := os.Open(s.records[0])
	s.must(err)
	defer file.Close()
	identities := map[uint64]bool{}
	s.must(sent.Read(file, func(r *sent.Request) {
		for _, span := range r.Spans {
			identities[span.Identity] = true
		}
	}))
	return int64(len(identities))
}
