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

// The shards are slowed, so the region's capacity is the same on any machine. Senders
// soon give up, or they would take as long again to send what was refused.
func TestTwiceTheLoadThatARegionCanCarry(t *testing.T) {
	const memory, capacity, spansPerSecond, overload = 512 << 20, 130_000, 5000, 80 * time.Second
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1, Settings: config.Node{MemoryBytes: memory, ShardRate: capacity}})
	traffic := workload.Config{Seed: 7, SpansPerSecond: spansPerSecond, Regions: 1, Services: workload.SmallServices}
	var resident float64
	var shown string // by status, in the overload
	report := s.send(load.Config{Duration: overload, RetryFor: time.Second, NoProfiles: true, Workload: traffic, OnSecond: func(load.Second) {
		for _, n := range s.edges() {
			resident = max(resident, s.metric(n, "process_resident_memory_bytes"))
		}
		var out strings.Builder
		if s.must(status.Edge(t.Context(), access.Client{URL: "http://" + s.edges()[0].HTTP}, &out)); strings.Contains(out.String(), "refusing") {
			shown = out.String()
		}
	}})
	var taken float64
	for _, n := range s.edges() {
		taken += s.metric(n, "tracefold_segment_acknowledged_bytes_total")
	}
	factor := taken / float64(report.Spans) * spansPerSecond / capacity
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
	if report.Unanswered == 0 || report.Rejected > 0 {
		t.Error("the surplus must be refused, with an error that is worth a retry")
	}

	traffic.Seed, traffic.SpansPerSecond = 8, spansPerSecond/10
	if after := s.send(load.Config{Duration: window, NoProfiles: true, Workload: traffic}); after.Unanswered+after.Rejected > 0 {
		t.Error("the region did not take a light load afterwards")
	}
	s.check(check.Config{})

	var answer struct{ Windows []audit.Window }
	s.get(fmt.Sprintf("/tracefold/v1/windows?from=%d&to=%d", report.Start.Add(window).Unix(), report.Start.Add(overload-window).Unix()), &answer)
	marked := 0
	for _, w := range answer.Windows {
		if t.Log(w.Start, w.Spans, w.Incomplete); w.Spans == 0 {
			t.Errorf("the region collapsed: it took nothing of the window at %v", w.Start)
		}
		if strings.Contains(fmt.Sprint(w.Incomplete), position.Behind) {
			marked++
		}
	}
	if marked == 0 {
		t.Error("no window says that the region was behind")
	}
}
