package test

import (
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/model"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/check"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/load/sent"
)

// The public captures go through a real Collector in front of each edge, while every edge and one center node are killed in turn.
// A Collector confirms spans from its own queue, and resends what a dying edge did not answer, so each must count exactly once.
func TestRealCapturesThroughCollectorsWhileNodesAreKilled(t *testing.T) {
	testenv.Program(t, "otelcol")
	files := testenv.Captures(t, "traces/*.gz")
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 3})
	region := s.regions[0]
	region.Nodes = nil
	for _, edge := range s.edges() {
		region.Nodes = append(region.Nodes, agent(t, edge.OTLPGRPC))
	}

	// The load reads all the files before it sends, so the first kill waits for its first second.
	flowing := make(chan struct{})
	begin := sync.OnceFunc(func() { close(flowing) })
	var faults sync.WaitGroup
	defer faults.Wait()
	defer begin()
	faults.Go(func() {
		<-flowing
		for _, n := range append(s.edges(), s.centers()[1]) {
			s.killFor(window, n)
		}
	})
	report := s.send(load.Config{Regions: []load.Region{region}, Replay: files, Duration: 10 * window, OnSecond: func(load.Second) { begin() }})
	faults.Wait()

	// What waited in a Collector's queue arrives late, after its own windows were applied.
	distinct := s.distinctSpans()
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
