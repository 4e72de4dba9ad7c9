package regen_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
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

// The caller's clock is 20 s behind. In the other region, a call is off the other way by a millisecond, which undoes none of that.
func TestASlightSkewDoesNotUndoAFarOneAcrossACut(t *testing.T) {
	near, far := model.NewFitter(model.Config{CrossRegion: true}), model.NewFitter(model.Config{CrossRegion: true})
	near.AddTrace(span.TraceID{1}, []span.Span{sp("root", span.KindServer, 1, 0, 10_000, 10_052), sp("client", span.KindClient, 2, 1, 10_001, 10_051)})
	callee := sp("callee", span.KindServer, 5, 4, 30_017, 30_019)
	callee.Op = span.NewOp("other", "callee", span.KindServer)
	far.AddTrace(span.TraceID{1}, []span.Span{sp("server", span.KindServer, 3, 2, 30_010, 30_050), sp("call", span.KindClient, 4, 3, 30_020, 30_023), callee})
	few := model.Config{TimedSpans: 1}
	spans := traces(t, []regen.Source{seal(t, "r1", near, model.Budget{}), sealWith(t, "r2", far, few, model.Budget{})}, regen.Query{})[0].Spans
	if before := time.Duration(spans[3].Start - spans[4].End); before.Abs() > 5*time.Millisecond {
		t.Errorf("the callee ends %v before its call starts, and ended 1ms before", before)
	}
}

// One host's clock is 40 s ahead, so its trees are timed. Another's is 3 ms ahead, and its trees are assigned.
func TestADealtTreeTakesNoSkewFromTimedOnes(t *testing.T) {
	f := model.NewFitter(model.Config{})
	for i := range 40 {
		skew := []int64{3, 40_000, 40_000, 40_000}[i%4]
		f.AddTrace(span.TraceID{byte(i)}, []span.Span{sp("client", span.KindClient, 1, 0, 1000, 1002), sp("server", span.KindServer, 2, 1, 1000+skew, 1001+skew)})
	}
	for _, tr := range traces(t, []regen.Source{sealWith(t, "r1", f, model.Config{TimedSpans: 60}, model.Budget{})}, regen.Query{}) {
		if skew := time.Duration(tr.Spans[1].Start - tr.Spans[0].Start); skew > 6*time.Millisecond && skew < 39*time.Second {
			t.Fatalf("a server starts %v after its client, and no clock was off by that", skew)
		}
	}
}
