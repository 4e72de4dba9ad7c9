package test

import (
	"bytes"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/grafana/tempo/tempotest"
)

// countsRoots checks that the sums of a release with exact counts have as many root spans as its models do (W1270).
func (s *system) countsRoots(p period) {
	var want float64
	for line := range bytes.Lines(s.export(p.From, p.To)) {
		traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(line)
		s.must(err)
		for _, resource := range traces.ResourceSpans().All() {
			for _, scope := range resource.ScopeSpans().All() {
				for _, sp := range scope.Spans().All() {
					if _, fragment := sp.Attributes().Get("tracefold.fragment"); sp.ParentSpanID().IsEmpty() && !fragment {
						want++
					}
				}
			}
		}
	}
	got := tempotest.Get[tempotest.Instant](tempotest.Client{T: s.t, URL: s.center}, "metrics/query", "q", "{ nestedSetParent < 0 } | count_over_time()", "start", p.From, "end", p.To)
	if want == 0 || len(got.Series) != 1 || got.Series[0].Value != want {
		s.t.Errorf("the export has %v root spans, and TraceQL counts %+v", want, got)
	}
}
