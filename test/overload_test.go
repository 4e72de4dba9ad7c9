package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"tracefold/internal/edge/position"
	"tracefold/internal/node/access"
	"tracefold/internal/node/config"
	"tracefold/internal/tools/check"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/status"
	"tracefold/internal/tools/workload"
	"tracefold/test/audit"
)

// metric returns a node's gauge or counter.
func (s *system) metric(n cluster.Process, name string) float64 {
	resp, err := http.Get("http://" + n.HTTP + "/metrics")
	if s.must(err); err != nil {
		return 0
	}
	defer resp.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(resp.Body)
	if err != nil || families[name] == nil {
		s.t.Errorf("%s has no %s: %v", n.Name, name, err)
		return 0
	}
	m := families[name].GetMetric()[0]
	return m.GetGauge().GetValue() + m.GetCounter().GetValue()
}

// countedPerWhole is how many bytes a shard that shard_rate slows can count, in the time that it takes to fit one.
const countedPerWhole = 2.5

// A region that cannot keep its traces whole counts them, and so takes all of this load.
func TestTwiceTheLoadThatARegionCanCarry(t *testing.T) {
	const capacity = 130_000
	flooded := flood(t, capacity, capacity, "only counts")
	if flooded.report.Unanswered+flooded.report.Rejected > 0 {
		t.Error("a load that the region can count must not be refused")
	}
	marked := 0
	for _, w := range flooded.windows {
		if len(w.Coarsened) > 0 && w.CountedOnly > 0 {
			marked++
		}
	}
	if marked == 0 {
		t.Error("no window says that traces were only counted")
	}
}

// Past that, it refuses. Intake then stores half as much of each span, so the capacity is lower too. The load is 3.6 times that in full spans, and 1.7 in slim ones.
func TestTwiceTheLoadThatARegionCanCount(t *testing.T) {
	const capacity = 110_000
	flooded := flood(t, capacity/countedPerWhole, capacity, "refusing")
	if flooded.report.Unanswered == 0 || flooded.report.Rejected > 0 {
		t.Error("the surplus must be refused, with an error that is worth a retry")
	}
	marked := 0
	for _, w := range flooded.windows {
		if strings.Contains(fmt.Sprint(w.Incomplete), position.Behind) {
			marked++
		}
	}
	if marked == 0 {
		t.Error("no window says that the region was behind")
	}
}

type flooded struct {
	report  load.Report
	windows []struct {
		audit.Window
		CountedOnly int64 `json:"counted_only"`
	}
}

// flood offers at least twice a capacity, in bytes a second, and requires status to show that with some words.
// The shards are slowed, so the region's capacity is the same on any machine. Senders
// soon give up, or they would take as long again to send what was refused.
func flood(t *testing.T, shardRate config.Bytes, capacity float64, words string) flooded {
	const memory, spansPerSecond, overload = 512 << 20, 5000, 80 * time.Second
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1, Settings: config.Node{MemoryBytes: memory, ShardRate: shardRate}})
	traffic := workload.Config{Seed: 7, SpansPerSecond: spansPerSecond, Regions: 1, Services: workload.SmallServices}
	var resident float64
	var shown string // by status, in the overload
	// The load is measured until the region reacts to it. It then stores less of each span, which makes the load no smaller.
	var spanBytes float64
	var reacted bool
	report := s.send(load.Config{Duration: overload, RetryFor: time.Second, NoProfiles: true, Workload: traffic, OnSecond: func(load.Second) {
		var taken, spans float64
		for _, n := range s.edges() {
			resident = max(resident, s.metric(n, "process_resident_memory_bytes"))
			if !reacted {
				taken, spans = taken+s.metric(n, "tracefold_segment_acknowledged_bytes_total"), spans+s.metric(n, "tracefold_intake_spans_total")
			}
		}
		var out strings.Builder
		if s.must(status.Edge(t.Context(), access.Client{URL: "http://" + s.edges()[0].HTTP}, &out)); strings.Contains(out.String(), words) {
			shown = out.String()
		}
		if spans > 0 {
			spanBytes, reacted = taken/spans, strings.Contains(out.String(), "only counts")
		}
	}})
	factor := spanBytes * spansPerSecond / capacity
	t.Logf("the load was %.1f times the capacity, and an edge had up to %.0f MiB", factor, resident/(1<<20))
	if factor < 2 {
		t.Error("the load is too small for this test")
	}
	if !strings.Contains(shown, "100% of the limit") {
		t.Errorf("status does not show the load:\n%s", shown)
	}
	if resident > memory {
		t.Error("an edge passed its memory budget")
	}

	traffic.Seed, traffic.SpansPerSecond = 8, spansPerSecond/10
	if after := s.send(load.Config{Duration: window, NoProfiles: true, Workload: traffic}); after.Unanswered+after.Rejected > 0 {
		t.Error("the region did not take a light load afterwards")
	}
	s.check(check.Config{})

	result := flooded{report: report}
	answer := struct{ Windows any }{&result.windows}
	s.get(fmt.Sprintf("/tracefold/v1/windows?from=%d&to=%d", report.Start.Add(window).Unix(), report.Start.Add(overload-window).Unix()), &answer)
	for _, w := range result.windows {
		if t.Log(w.Start, w.Spans, w.CountedOnly, w.Incomplete); w.Spans == 0 {
			t.Errorf("the region collapsed: it took nothing of the window at %v", w.Start)
		}
	}
	return result
}
