package model_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"tracefold/internal/model"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// tight has a Merger work in 64 MiB.
var tight = model.Config{MemoryBytes: 256 << 20, Coarser: 1}

// neighbour is a service of the same slot as "cart".
var neighbour = func() string {
	for n := 0; ; n++ {
		if name := letters(n); xxh3.HashString(name)%model.Ranges == xxh3.HashString("cart")%model.Ranges {
			return name
		}
	}
}()

func root(service string, attrs ...span.Attr) span.Span {
	at := epoch.UnixNano()
	return span.Span{ID: 1, Start: at, End: at + 1e9, Op: span.NewOp(service, "POST /", span.KindServer), Resource: noResource, Attrs: attrs}
}

func text(key, value string) span.Attr {
	return span.Attr{Pair: span.NewPair(key, span.TypeString, value)}
}

// bush returns a tree of 41 spans with one of so many shapes.
func bush(service string, n, shapes int) []span.Span {
	random, spans := rand.New(rand.NewPCG(uint64(n%shapes), 1)), []span.Span{root(service)}
	for id := range uint64(40) {
		s := spans[random.IntN(len(spans))]
		s.ID, s.Parent, s.Op = id+2, s.ID, span.NewOp(service, "resolve "+letters(random.IntN(300)), span.KindInternal)
		spans = append(spans, s)
	}
	return spans
}

func TestAServiceThatCostsItsOwnerTooMuchGivesWayAlone(t *testing.T) {
	fixed := make([]span.Attr, 600)
	for i := range fixed {
		fixed[i] = text("flag."+letters(i), "on")
	}
	for name, c := range map[string]struct {
		traces int
		trace  func(n int) []span.Span
		gaveUp string
	}{
		"ids in keys": {30_000, func(n int) []span.Span { return []span.Span{root("cart", text(fmt.Sprint("item.", n), "1"))} }, values.GaveUpAll},
		"ids in the keys of resources": {30_000, func(n int) []span.Span {
			s := root("cart")
			s.Resource = span.NewResource([]*span.Pair{text(fmt.Sprint("label.", n), "1").Pair})
			return []span.Span{s}
		}, values.GaveUpAll},
		"many fixed keys":           {15_000, func(int) []span.Span { return []span.Span{root("cart", fixed...)} }, values.GaveUpCounts},
		"shapes that seldom repeat": {6000, func(n int) []span.Span { return bush("cart", n, 1<<30) }, model.GaveUpShapes},
		"shapes that repeat":        {6000, func(n int) []span.Span { return bush("cart", n, 20) }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			fitters, spans := []*model.Fitter{model.NewFitter(tight), model.NewFitter(tight), model.NewFitter(tight)}, uint64(0)
			for n := range c.traces {
				trace := c.trace(n)
				fitters[n%3].AddTrace(traceID(n), trace)
				fitters[n%3].AddTrace(traceID(-n-1), []span.Span{root(neighbour, text("item.0", "1"), text("tier", letters(n%2)))})
				spans += uint64(len(trace)) + 1
			}
			file, err := model.Finish(tight, model.Budget{}, fitters[0].Seal(), fitters[1].Seal(), fitters[2].Seal())
			if err == nil {
				err = model.Check(file, model.Totals{Spans: spans}, model.Whole)
			}
			if err != nil {
				t.Fatal(err)
			}
			m, _ := model.Open(file)
			if got := flagged(m); c.gaveUp == "" && len(got) > 0 || c.gaveUp != "" && (len(got) != 1 || !slices.Contains(got["cart"], c.gaveUp)) {
				t.Errorf("flagged %v, want %q", got, c.gaveUp)
			}
			kept, _, _ := m.Values(neighbour)
			if counts, exact := kept.Counts(0, "tier"); !exact || len(counts) != 2 || counts[0].Spans != uint64(c.traces/2) {
				t.Errorf("its neighbour has %v, exact: %v", counts, exact)
			}
		})
	}
}

func TestAShardSendsNoSlotMoreThanItsShare(t *testing.T) {
	cfg := tight.Share(1.0 / 64)
	f, random := model.NewFitter(cfg), rand.New(rand.NewPCG(1, 1))
	for n := range 8000 {
		trace := bush("cart", n, 5)
		for i := range trace {
			trace[i].Attrs = []span.Attr{text("a", letters(random.IntN(9))), text("b", letters(random.IntN(9)))}
		}
		f.AddTrace(traceID(n), trace)
	}
	parts := f.Seal()
	for slot, part := range parts {
		if len(part) > 3<<19 {
			t.Errorf("slot %d gets %d bytes", slot, len(part))
		}
	}
	m, _ := finish(t, cfg, model.Budget{}, parts)
	if got := flagged(m); !slices.Equal(got["cart"], []string{values.GaveUpCounts}) { // its trees went to other slots
		t.Errorf("flagged %v", got)
	}
}

func TestTheServiceWithTheMostPathsGivesWayToTheirBound(t *testing.T) {
	f := model.NewFitter(model.Config{})
	for n := range 1000 {
		f.AddTrace(traceID(n), bush([]string{"cart", "cart", "cart", "search"}[n%4], n, 1<<30))
	}
	m, _ := finish(t, model.Config{}, model.Budget{Paths: 20_000}, f.Seal())
	if got := flagged(m); len(got) != 1 || !slices.Equal(got["cart"], []string{model.GaveUpShapes}) {
		t.Errorf("flagged %v", got)
	}
}
