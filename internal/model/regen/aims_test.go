package regen_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// slowTenantsAndPods fits traces of a root and two calls, in which some tenants and pods are slow. Their many entries
// make small cells, so few spans can swap their durations. It passes each span to see.
func slowTenantsAndPods(t *testing.T, seed uint64, see func(*span.Span)) regen.Source {
	f, r := model.NewFitter(model.Config{}), rand.New(rand.NewPCG(seed, 0))
	for i := range 3000 {
		tenant, pod := r.IntN(8), r.IntN(8)
		slowness := []float64{8, 4, 2, 1}[min(tenant, 3)] * []float64{5, 3, 2, 1}[min(pod, 3)]
		took := func() int64 { return 1 + int64(20*slowness*math.Exp(r.NormFloat64()/2)) }
		first := 1001 + took()
		second := first + 1 + took()
		spans := []span.Span{sp(fmt.Sprint("root ", string(rune('A'+r.IntN(40)))), span.KindServer, 1, 0, 1000, second+1),
			sp("first", span.KindInternal, 2, 1, 1001, first), sp("second", span.KindInternal, 3, 1, first+1, second)}
		for j := range spans {
			s := &spans[j]
			s.Attrs = []span.Attr{{Pair: span.NewPair("tenant", span.TypeString, fmt.Sprint("tenant ", tenant))}}
			s.Resource = span.NewResource([]*span.Pair{span.NewPair("pod", span.TypeString, fmt.Sprint("pod ", pod))})
			see(s)
		}
		f.AddTrace(span.TraceID{byte(i), byte(i >> 8)}, spans)
	}
	return sealWith(t, "r1", f, model.Config{TimedSpans: -1}, model.Budget{})
}

func TestSharedCausesKeepTheirP99AndChildrenStillFit(t *testing.T) {
	for seed := range uint64(3) {
		sent, got := map[string][]int64{}, map[string][]int64{}
		tally := func(into map[string][]int64, s *span.Span) {
			for _, p := range append([]*span.Pair{s.Attrs[0].Pair}, s.Resource.Attrs...) {
				if into[p.Value] = append(into[p.Value], s.Duration()); s.Op.Kind == span.KindServer {
					into[p.Value+", servers"] = append(into[p.Value+", servers"], s.Duration())
				}
			}
		}
		source := slowTenantsAndPods(t, seed, func(s *span.Span) { tally(sent, s) })
		outside, children := 0, 0
		for _, tr := range traces(t, []regen.Source{source}, regen.Query{}) {
			for i, s := range tr.Spans {
				tally(got, &s.Span)
				if children += min(i, 1); s.Start < tr.Spans[0].Start || s.End > tr.Spans[0].End {
					outside++
				}
			}
		}
		if 100*outside > children {
			t.Errorf("seed %d: %d of %d children lie outside their parents, and none did", seed, outside, children)
		}
		for _, cause := range []string{"tenant 0", "tenant 1", "pod 0", "pod 1"} {
			for _, name := range []string{cause, cause + ", servers"} {
				p99 := func(all []int64) float64 { slices.Sort(all); return float64(all[(99*len(all)+99)/100-1]) }
				if want, have := p99(sent[name]), p99(got[name]); math.Abs(have/want-1) > 0.1 {
					t.Errorf("seed %d: %s has a p99 of %.0f ms, and had %.0f", seed, name, have/1e6, want/1e6)
				}
			}
		}
	}
}

// A consumer's time says nothing of its root's, so its tree's rank cannot query index the aims. Some pods are a little slower.
func TestSlightCausesLeaveALongCallInItsConsumer(t *testing.T) {
	const n = 12_000
	f, r := model.NewFitter(model.Config{}), rand.New(rand.NewPCG(1, 0))
	for i := range n {
		pod := r.IntN(6)
		end := 1010 + int64((20+4*float64(pod))*math.Exp(r.NormFloat64()))
		spans := []span.Span{sp(fmt.Sprint("root ", string(rune('A'+r.IntN(50)))), span.KindServer, 1, 0, 1000, 1005+r.Int64N(3)),
			sp("process", span.KindConsumer, 2, 1, 1008, end+1+r.Int64N(40)), sp("query", span.KindClient, 3, 2, 1009, end)}
		for j := range 12 { // so that the p99 of each pod is low among its queries
			spans = append(spans, sp("check", span.KindInternal, uint64(4+j), 1, 1001, 1002))
			spans[3+j].End += 1e5*int64(pod) + r.Int64N(1e6)
		}
		for j := range spans {
			spans[j].Resource = span.NewResource([]*span.Pair{span.NewPair("pod", span.TypeString, fmt.Sprint("pod ", pod))})
		}
		f.AddTrace(span.TraceID{byte(i), byte(i >> 8)}, spans)
	}
	overlong := 0
	for _, tr := range traces(t, []regen.Source{sealWith(t, "r1", f, model.Config{TimedSpans: -1}, model.Budget{})}, regen.Query{Bare: true}) {
		took := map[string]int64{}
		for _, s := range tr.Spans {
			took[s.Op.Name] = s.Duration()
		}
		if 2*took["query"] > 3*took["process"] {
			overlong++
		}
	}
	if overlong > n/1000 {
		t.Errorf("%d of %d queries take half as long again as the consumer that they ran in", overlong, n)
	}
}
