package model_test

import (
	"math"
	"slices"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/span"
)

// underGateway returns a tree of rare shape, in which "orders" serves one request with two server spans, and calls "stock" and another region.
func underGateway(n int) []span.Span {
	spans := bush("gateway", n, 1<<30)
	add := func(parent uint64, service, name string, kind span.Kind, ms int64) uint64 {
		s := spans[0]
		s.ID, s.Parent, s.Op, s.End = uint64(len(spans))+1, parent, span.NewOp(service, name, kind), s.Start+ms*1e6
		spans = append(spans, s)
		return s.ID
	}
	inner := add(add(add(1, "orders", "POST", span.KindServer, 300), "orders", "filter", span.KindInternal, 290), "orders", "Place", span.KindServer, 280)
	add(inner, "orders", "call ledger", span.KindClient, 50)
	add(add(inner, "orders", "call stock", span.KindClient, 22), "stock", "Reserve", span.KindServer, 20)
	if n%2 == 0 {
		add(inner, "orders", "lock", span.KindInternal, 5)
	}
	return spans
}

func TestServicesUnderAFlatGatewayAreRightOrFlagged(t *testing.T) {
	const traces = 1000
	for name, memory := range map[string]int64{"by the plan": 0, "by a full shard": 1 << 19} {
		cfg := model.Config{CrossRegion: true, MemoryBytes: memory}
		f, budget := model.NewFitter(cfg), model.Budget{Paths: 1000}
		if memory > 0 {
			budget.Paths = 0
		}
		for n := range traces {
			f.AddTrace(traceID(n), underGateway(n))
		}
		m, _ := finish(t, cfg, budget, f.Seal())
		if flags := flagged(m); !slices.Contains(flags["orders"], model.GaveUpShapes) || !slices.Contains(flags["orders"], model.GaveUpCallerKeys) || slices.Contains(flags["stock"], model.GaveUpShapes) {
			t.Errorf("%s: flagged %v", name, flags)
		}
		var served, timed uint64
		err := m.Sums(func(s model.Sum) {
			if s.Op.Service == "orders" && s.Op.Kind == span.KindServer && !s.Nested {
				served += s.Count
			}
		})
		if err == nil {
			err = m.Edges(func(e model.Edge) {
				if e.To.Row != nil && e.To.Row.Op.Service == "stock" && math.Abs(float64(e.Durations.Quantile(0.5))/20e6-1) < model.MinError {
					timed += e.Durations.Count()
				}
			})
		}
		if err != nil || served != traces || timed != traces {
			t.Errorf("%s: of %d, orders served %d, and %d calls to stock have their durations: %v", name, traces, served, timed, err)
		}
	}
}
