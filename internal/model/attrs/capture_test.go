package attrs

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"tracefold/internal/span"
	"tracefold/internal/span/otlpfile"
	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
)

// capture reads a file of ../shared/data/traces.
func capture(t *testing.T, name string) []trace {
	t.Helper()
	path := testenv.Captures(t, "traces/"+name+".otlp.jsonl.gz")[0]
	x, byID := record.NewExpander(nil), map[span.TraceID]trace{}
	for request, err := range otlpfile.Requests(path) {
		if err == nil {
			err = x.Spans(request, func(id span.TraceID, s *span.Span) { byID[id] = append(byID[id], *s) })
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	var traces []trace
	for _, id := range slices.SortedFunc(maps.Keys(byID), func(a, b span.TraceID) int { return bytes.Compare(a[:], b[:]) }) {
		spans, parent := byID[id], map[uint64]uint64{}
		for _, s := range spans {
			parent[s.ID] = s.Parent
		}
		depth := func(s span.Span) (n int) {
			for id := s.Parent; id != 0 && n < 100; id = parent[id] {
				n++
			}
			return n
		}
		slices.SortStableFunc(spans, func(a, b span.Span) int { return depth(a) - depth(b) })
		traces = append(traces, spans)
	}
	return traces
}
