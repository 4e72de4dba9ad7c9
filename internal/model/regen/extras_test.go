package regen_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

func attrOf(key string, value int) span.Attr {
	return span.Attr{Pair: span.NewPair(key, span.TypeString, fmt.Sprint("v", value))}
}

func (c *cutter) request() []span.Span {
	return c.chain(tenantOf(c.IntN(50)), link{"web", span.KindServer}, link{"web", span.KindClient}, link{"back", span.KindServer})
}

func withoutLone(all []*regen.Trace) []*regen.Trace {
	return slices.DeleteFunc(all, func(tr *regen.Trace) bool { return len(tr.Spans) == 1 })
}

func anyFlagged(tr *regen.Trace) bool {
	return slices.ContainsFunc(tr.Spans, func(s regen.Span) bool { return s.Coarsened })
}

func TestLateChildrenGiveUpTheirKeysBeforeTheirClaims(t *testing.T) {
	const n = 1000
	c := cutter{Rand: rand.New(rand.NewPCG(1, 2)), budget: model.Budget{Hard: 28 * n}} // a claim is priced at 19 bytes, and a key at 12
	for range n {
		c.add(c.chain(tenantOf(0), link{"web", span.KindServer}, link{"mail", span.KindConsumer}), func(i int) (region, model int) { return 0, i })
	}
	if got := traces(t, c.sources(t), regen.Query{}); len(got) != n {
		t.Errorf("%d traces regenerate as %d", n, len(got))
	}
}

func TestALargeTraceGivesUpItsTimesBeforeItsShape(t *testing.T) {
	const n = 20_000
	spans, r := []span.Span{sp("import", span.KindInternal, 1, 0, 1000, 59_000)}, rand.New(rand.NewPCG(1, 2))
	for i := range n {
		start := 1000 + r.Int64N(50_000)
		spans = append(spans, sp("item", span.KindInternal, uint64(2+i), 1, start, start+1+r.Int64N(3000)))
	}
	f := model.NewFitter(model.Config{})
	f.AddTrace(span.TraceID{1}, spans)
	source := seal(t, "r1", f, model.Budget{Hard: 6000})
	got := traces(t, []regen.Source{source}, regen.Query{})
	if len(got) != 1 || !anyFlagged(got[0]) {
		t.Errorf("it regenerates as %d traces, or with no flag for its times", len(got))
	}
	for _, w := range source.Model.Summary().Windows {
		for _, c := range w.Coarsened {
			if !c.OnlyShared() {
				t.Errorf("it gave up %q", c.GaveUp)
			}
		}
	}
}

// besideLoneSpans regenerates some requests whose endpoint also has spans with no children and many keys.
func besideLoneSpans(t *testing.T, requests, lone, keys int, value func(i int) int, budget model.Budget) []*regen.Trace {
	c, f := cutter{Rand: rand.New(rand.NewPCG(1, 2))}, model.NewFitter(model.Config{})
	for i := range lone + requests {
		spans := c.request()
		if i < lone {
			spans, spans[0].Attrs = spans[:1], nil
			spans[0].Start = spans[0].End - 1000
			for k := range keys {
				spans[0].Attrs = append(spans[0].Attrs, attrOf(fmt.Sprint("flag", k), value(i)))
			}
		}
		f.AddTrace(span.TraceID{1, byte(i), byte(i >> 8)}, spans)
	}
	return withoutLone(traces(t, []regen.Source{seal(t, "r1", f, budget)}, regen.Query{}))
}

func TestGuessedTraitsTakeNoBytesFromKnownOnes(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	got := besideLoneSpans(t, 300, 5000, 6, func(int) int { return r.IntN(50) }, model.Budget{Hard: 18_000})
	if slices.ContainsFunc(got, anyFlagged) {
		t.Fatal("the requests are flagged")
	}
	requireWhole(t, got, 300, 3)
}

func TestGuessedTraitsTakeNoPlacesFromKnownOnes(t *testing.T) {
	got := besideLoneSpans(t, 1000, 100, 70, func(i int) int { return i % 2 }, model.Budget{})
	if slices.ContainsFunc(got, func(tr *regen.Trace) bool { return len(tr.Spans[0].Attrs) > 1 }) {
		t.Fatal("a request has the values of a lone span")
	}
	requireWhole(t, got, 1000, 3)
}

func TestAValueThatChangesOverLeavesTenantsAlone(t *testing.T) {
	const n = 2000
	c, f := cutter{Rand: rand.New(rand.NewPCG(1, 2))}, model.NewFitter(model.Config{})
	for i := range n {
		spans := c.request()
		spans[0].Attrs = append(spans[0].Attrs, attrOf("mode", min(i/50, 1)))
		spans[2].Attrs = append(spans[2].Attrs, attrOf("mode", c.IntN(3)))
		f.AddTrace(span.TraceID{1, byte(i), byte(i >> 8)}, spans)
	}
	requireWhole(t, traces(t, []regen.Source{seal(t, "r1", f, model.Budget{})}, regen.Query{}), n, 3)
}
