package regen_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/hist"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// randomTree returns spans that each have a name of their own. Most lie in their parents, and some are just outside or far away.
func randomTree(r *rand.Rand, number int) []span.Span {
	spans := []span.Span{sp(fmt.Sprint(number, "/0"), 0, 1, 0, 20_000, 20_000)}
	spans[0].End += int64(math.Exp2(18 + 12*r.Float64()))
	for i := 1; i < 12; i++ {
		p := &spans[r.IntN(i)]
		s := sp(fmt.Sprint(number, "/", i), 0, uint64(i+1), p.ID, 0, 0)
		length := int64(float64(p.Duration()) * math.Pow(r.Float64(), 2))
		s.Start = p.Start + r.Int64N(p.Duration()-length+1)
		if r.IntN(4) == 0 {
			s.Start += int64(r.NormFloat64() * math.Exp2(12+18*r.Float64()))
		}
		s.End = s.Start + length
		spans = append(spans, s)
	}
	return spans
}

func TestATimedTreeKeepsHowItsSpansLie(t *testing.T) {
	f, r, sent := model.NewFitter(model.Config{}), rand.New(rand.NewPCG(1, 2)), map[string]span.Span{}
	for i := range 2000 {
		spans := randomTree(r, i)
		for _, s := range spans {
			sent[s.Op.Name] = s
		}
		f.AddTrace(span.TraceID{byte(i), byte(i >> 8)}, spans)
	}
	all, wrong := map[string]int{}, map[string]int{}
	for _, tr := range traces(t, []regen.Source{sealWith(t, "r1", f, model.Config{TimedSpans: 1 << 20}, model.Budget{})}, regen.Query{}) {
		check := func(what string, a, b regen.Span, holds func(a, b span.Span) bool) {
			if all[what]++; holds(a.Span, b.Span) != holds(sent[a.Op.Name], sent[b.Op.Name]) {
				wrong[what]++
			}
		}
		for _, s := range tr.Spans {
			if was := sent[s.Op.Name]; hist.Fine(s.Duration()) != hist.Fine(was.Duration()) {
				t.Fatalf("%s takes %d ns, and took %d", s.Op.Name, s.Duration(), was.Duration())
			}
			check("after the root", s, tr.Spans[0], func(s, root span.Span) bool { return s.End > root.End })
			for _, other := range tr.Spans {
				if other.ID == s.Parent {
					check("inside its parent", s, other, func(s, p span.Span) bool { return s.Start >= p.Start && s.End <= p.End })
				} else if other.Parent == s.Parent && other.ID < s.ID {
					check("ends before its sibling", s, other, func(a, b span.Span) bool { return a.End < b.End })
				}
			}
		}
	}
	if len(all) < 3 || len(wrong) > 0 {
		t.Errorf("of %v, these are wrong: %v", all, wrong)
	}
}
