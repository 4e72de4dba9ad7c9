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
	"tracefold/internal/tools/workload"
)

// The public captures go through a real Collector in front of each edge, while every edge and one center node are killed in turn.
// A Collector confirms spans from its own queue, and resends what a dying edge did not answer, so each must count exactly once.
func TestRealCapturesThroughCollectorsWhileNodesAreKilled(t *testing.T) {
	s := upForCaptures(t, 1)
	s.replayThroughCollectors(func() {
		for _, n := range append(s.edges(), s.centers()[1]) {
			s.killFor(window, n)
		}
	})
}

// Both regions get the same traces, so each must count its own, though the center sees every id twice.
func TestRealCapturesInTwoRegionsWhileNodesAreKilledPausedAndCutOff(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	(&system{t: t}).asRoot("ip link set lo up")
	s := upForCaptures(t, 2)
	cutOffFor := s.prepareToCutOff()
	s.replayThroughCollectors(func() {
		first, second, centers := s.edges(), s.Select(pki.Edge, "r2"), s.centers()
		s.link("r2", "cut")
		s.killFor(window, first[0], second[1])
		s.pause(2*window, first[1], second[2], centers[0])
		s.link("r2", "heal")
		s.link("r1", "cut")
		s.killFor(window, centers[2], second[0])
		s.link("r1", "heal")
		cutOffFor(2*window, first[2], second[1], centers[1])
	})
}

func upForCaptures(t *testing.T, regions int) *system {
	testenv.Program(t, "otelcol")
	return up(t, cluster.Local{Regions: regions, Edges: 3, Centers: 3})
}

// prepareToCutOff restarts the nodes as cutOff needs them. The result drops all packets between some nodes and their peers, for a time.
func (s *system) prepareToCutOff() func(time.Duration, ...cluster.Process) {
	strikes := map[string][]func() func(){}
	for i, n := range s.Nodes {
		if n.Role == cluster.RoleLink {
			continue
		}
		group := func(s *system) []cluster.Process { return s.Select(n.Role, n.Region) }
		ready, peers := cutOff(s, n, role{group: group, needs: (*system).peerAddress})
		_, raft := cutOff(s, n, role{group: group, needs: (*system).raftAddress})
		s.Nodes[i], strikes[n.Name] = ready, []func() func(){peers, raft}
	}
	nodes := append(s.Select(pki.Edge, ""), s.centers()...)
	s.kill(nodes...)
	s.restart(nodes...)
	return func(d time.Duration, nodes ...cluster.Process) {
		for _, n := range nodes {
			for _, strike := range strikes[n.Name] {
				defer strike()()
			}
		}
		faultLasts(d)
	}
}

// replayThroughCollectors sends the captures to each region, runs faults meanwhile, and wants exact counts.
//
// The shipped Collector takes no profiles, so those go straight to the edges. So does a light workload, which shows
// whether a region marks the times at which it took nothing. The Collectors' answers cannot show that.
func (s *system) replayThroughCollectors(faults func()) {
	const lasts = 10 * window
	t, traces, profiles := s.t, testenv.Captures(s.t, "traces/*.gz"), testenv.Captures(s.t, "profiles/*.gz")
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
		began := time.Now()
		faults()
		t.Logf("the faults took %.0f s of the replay's %v", time.Since(began).Seconds(), lasts)
	})
	sendStraight := func(cfg load.Config, report *load.Report) {
		cfg.Regions, cfg.Duration, cfg.Record = s.regions, lasts, s.newRecord()
		faulting.Go(func() {
			<-flowing
			var err error
			*report, err = load.Run(t.Context(), cfg)
			s.must(err)
		})
	}
	var light, profiled load.Report
	sendStraight(load.Config{NoProfiles: true, Workload: workload.Config{Seed: 7, SpansPerSecond: 200, Regions: len(s.regions), Services: workload.SmallServices}}, &light)
	sendStraight(load.Config{Replay: profiles}, &profiled)
	report := s.send(load.Config{Regions: collectors, Replay: traces, Duration: lasts, OnSecond: func(load.Second) { begin() }})
	relayed := s.records[len(s.records)-1]
	faulting.Wait()
	t.Log("\n", light)

	// What waited in a Collector's queue arrives late, after its own windows were applied.
	distinct := s.distinctSpans(relayed) * int64(len(s.regions))
	await(t, "the Collectors' queues to be counted", func() bool { return s.spansAtCenter() >= distinct+light.Spans })
	result := s.check(check.Config{ViaCollectors: []string{relayed}})
	s.requireOnlyFlag(model.GaveUpJoins) // a killed shard forgets the parents that it saw, and says so
	if result.Unacknowledged > 0 || light.Spans == 0 || result.Spans != distinct+light.Spans || distinct >= report.Spans {
		t.Errorf("%d spans were replayed, %d of them distinct, beside %d others; %d were checked and %d not acknowledged", report.Spans, distinct, light.Spans, result.Spans, result.Unacknowledged)
	}
	if want := int64(len(profiles) * len(s.regions)); profiled.Profiles != want || result.Verdict(check.Profiles).Compared < want {
		t.Errorf("of %d profiles, %d were acknowledged and %d compared", want, profiled.Profiles, result.Verdict(check.Profiles).Compared)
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

// distinctSpans counts the spans of a record, without the repeats that the captures have.
func (s *system) distinctSpans(record string) int64 {
	file, err := os.Open(record)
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
