package model

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tracefold/internal/span"
)

// optionalKeys returns spans that each have 20 of 200 keys, so that trimming their values saves far less than a plan expects.
func optionalKeys(spans int) *Fitter {
	var pairs [200][50]*span.Pair
	for k := range pairs {
		for v := range pairs[k] {
			pairs[k][v] = span.NewPair(fmt.Sprint("filter.f", k), span.TypeString, fmt.Sprint("v", v))
		}
	}
	f, random := NewFitter(Config{}), rand.New(rand.NewPCG(1, 2))
	op, resource := span.NewOp("search", "GET", span.KindServer), span.NewResource(nil)
	for i := range spans {
		s := span.Span{ID: 1, Start: 1e9, End: 2e9, Op: op, Resource: resource}
		for _, k := range random.Perm(len(pairs))[:20] {
			s.Attrs = append(s.Attrs, span.Attr{Pair: pairs[k][random.IntN(50)]})
		}
		f.AddTrace(span.TraceID{1, byte(i), byte(i >> 8)}, []span.Span{s})
	}
	return f
}

// Y5.
func TestOptionalKeysKeepTheBudget(t *testing.T) {
	const spans, budget = 10_000, 40_000
	parts := optionalKeys(spans).Seal()
	for most, b := range map[int]Budget{2 * budget: {Soft: budget / 2, Hard: budget}, budget: {Room: budget}} {
		file, _, err := new(Link).Finish(Config{}, b, parts)
		if err == nil {
			err = Check(file, Totals{Spans: spans}, Whole)
		}
		if err != nil || len(file) > most {
			t.Errorf("%+v: the model has %d bytes: %v", b, len(file), err)
		}
	}
}

func TestOptionalKeysCostOnlyTheirService(t *testing.T) {
	f, random := optionalKeys(10_000), rand.New(rand.NewPCG(3, 4))
	for i := range 20_000 {
		op := span.NewOp("shop", fmt.Sprintf("GET %c%c", 'g'+i%10, 'g'+i/10%10), span.KindServer)
		f.AddTrace(span.TraceID{2, byte(i), byte(i >> 8)}, []span.Span{{ID: 1, Start: 1e9, End: 1e9 + random.Int64N(1e9), Op: op, Resource: span.NewResource(nil)}})
	}
	file, _, err := new(Link).Finish(Config{}, Budget{Room: 40_000}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	m, err := Open(file)
	if err != nil {
		t.Fatal(err)
	}
	if m.flags["shop"] != nil {
		t.Errorf("the other service gave up %q, in a model of %d bytes", m.flags["shop"], len(file))
	}
}
