package regen_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// oddTraffic makes traces of any shape, whose times need not fit each other.
type oddTraffic struct {
	*rand.Rand
	traces, size, ops, keys, values int
	shortest, longest               int     // in bits
	strays                          float64 // the share of spans that lie anywhere
}

func newOddTraffic(seed uint64) *oddTraffic {
	r := rand.New(rand.NewPCG(seed, 0))
	o := &oddTraffic{Rand: r, size: 1 << r.IntN(9), ops: 1 << r.IntN(6), keys: []int{0, 2, 9, 40, 100}[r.IntN(5)], values: 1 << r.IntN(5),
		longest: r.IntN(56), strays: []float64{0, 0.02, 1}[r.IntN(3)]}
	o.traces, o.shortest = 1+r.IntN(1+(1<<r.IntN(14))/o.size), r.IntN(o.longest+1)
	return o
}

func (o *oddTraffic) duration() int64 {
	return o.Int64N(1 << (o.shortest + o.IntN(o.longest-o.shortest+1)))
}

func (o *oddTraffic) trace() (spans []span.Span) {
	reach := 1 << o.IntN(9) // how far back a parent may be
	for i := range 1 + o.IntN(o.size) {
		op := o.IntN(o.ops)
		s := span.Span{ID: uint64(i + 1), Op: span.NewOp(fmt.Sprint("s", op%3), fmt.Sprint("op", op), span.Kind(op%6)),
			Status: span.Status(o.IntN(20) / 9), Resource: span.NewResource(nil), Start: epoch.UnixNano() + o.Int64N(1e10)}
		s.End = s.Start + o.duration()
		if i > 0 {
			parent := spans[i-1-o.IntN(min(reach, i))]
			if s.Parent = parent.ID; o.Float64() < o.strays {
				s.Start = parent.Start + o.duration() - o.duration()
				s.End = s.Start + o.duration()
			} else {
				s.Start = parent.Start + o.Int64N(parent.Duration()+1)
				s.End = min(s.Start+o.duration(), parent.End)
			}
		}
		for key := range o.keys {
			if (key+op)%3 > 0 || o.IntN(2) == 0 {
				s.Attrs = append(s.Attrs, span.Attr{Pair: span.NewPair(fmt.Sprint("k", key), span.TypeString, fmt.Sprint(o.IntN(1+(key+op)%o.values)))})
			}
		}
		spans = append(spans, s)
	}
	return spans
}

// census is what regeneration must keep.
type census struct {
	counts    map[string]int // of shapes; of spans by window; of values
	durations map[string][]int64
}

func (c *census) add(spans []span.Span) {
	if c.counts == nil {
		c.counts, c.durations = map[string]int{}, map[string][]int64{}
	}
	children := map[uint64][]string{}
	for _, s := range slices.Backward(spans) {
		name := fmt.Sprint(s.Op.Name, " ", s.Status)
		slices.Sort(children[s.ID])
		children[s.Parent] = append(children[s.Parent], name+"("+strings.Join(children[s.ID], ",")+")")
		key := fmt.Sprint(name, " in ", s.End/60e9)
		c.counts[key]++
		c.durations[key] = append(c.durations[key], s.End-s.Start)
		for _, a := range s.Attrs {
			c.counts[name+" "+a.Key+"="+a.Value]++
		}
	}
	c.counts[strings.Join(children[0], ",")]++
}

// FuzzOddTraffic sends odd traces through every coder of a model and back.
func FuzzOddTraffic(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		o, fitter := newOddTraffic(seed), model.NewFitter(model.Config{})
		var want, got census
		for i := range o.traces {
			spans := o.trace()
			want.add(spans)
			fitter.AddTrace(numbered(i), spans)
		}
		sources := []regen.Source{seal(t, "r1", fitter, model.Budget{})}
		sources[0].AsLarge = seed%2 == 1
		all := traces(t, sources, regen.Query{})
		for _, trace := range all {
			var spans []span.Span
			for _, s := range trace.Spans {
				s.Attrs = slices.DeleteFunc(slices.Clone(s.Attrs), func(a span.Attr) bool { return a.Key[0] != 'k' })
				spans = append(spans, s.Span)
			}
			got.add(spans)
		}
		if !maps.Equal(got.counts, want.counts) {
			t.Fatalf("%+v: -sent +regenerated:\n%.2000s", *o, cmp.Diff(want.counts, got.counts))
		}
		for key, sent := range want.durations {
			slices.Sort(sent)
			slices.Sort(got.durations[key])
			for i, d := range got.durations[key] {
				if math.Abs(float64(d-sent[i])) > 0.011*float64(sent[i]) {
					t.Fatalf("%+v: %s takes %d ns, and took %d", *o, key, d, sent[i])
				}
			}
		}
		for _, found := range append(traces(t, sources, regen.Query{Limit: 2}), all[0], all[len(all)-1]) {
			trace, err := regen.Lookup(t.Context(), sources, found.ID, 0, 0)
			if err != nil || asJSON(trace) != asJSON(found) {
				t.Fatalf("%+v: a look-up differs (%v)", *o, err)
			}
		}
	})
}

func asJSON(t *regen.Trace) (text string) {
	b := regen.NewBatcher(len(t.Spans), func(line []byte) error { text = string(line); return nil })
	_, _ = b.Add(t), b.Flush()
	return text
}
