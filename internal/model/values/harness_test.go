package values_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

// trace is a tree with parents before their children.
type trace []span.Span

var minute = time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)

func generate(cfg workload.Config) (*workload.Generator, []trace) {
	g := workload.New(cfg)
	var traces []trace
	for t := range g.Traces(0, minute, minute.Add(time.Minute)) {
		traces = append(traces, t.Clone().Spans)
	}
	return g, traces
}

func str(key string, value any) *span.Pair {
	return span.NewPair(key, span.TypeString, fmt.Sprint(value))
}

func integer(key string, n int) *span.Pair {
	return span.NewPair(key, span.TypeInt, string(binary.LittleEndian.AppendUint64(nil, uint64(n))))
}

// made returns a span that lasts a random time around millis.
func made(rng *rand.Rand, service, name string, millis float64, pairs ...*span.Pair) span.Span {
	s := span.Span{ID: rng.Uint64(), Op: span.NewOp(service, name, span.KindServer), Resource: span.NewResource(nil),
		Start: minute.UnixNano(), End: minute.UnixNano() + int64(1e6*millis*math.Exp(0.6*rng.NormFloat64()))}
	for _, p := range pairs {
		s.Attrs = append(s.Attrs, span.Attr{Pair: p, Digest: span.Digest(rng.Uint64()) * uint64(bit(p.Opaque))})
	}
	return s
}

func repeat(n int, next func(rng *rand.Rand, i int) trace) (traces []trace) {
	rng := rand.New(rand.NewPCG(uint64(n), 7))
	for i := range n {
		traces = append(traces, next(rng, i))
	}
	return traces
}

func bit(set bool) int {
	if set {
		return 1
	}
	return 0
}

type fitOptions struct {
	shards, names int
	memory, timed int64
	budget        model.Budget
	warm          bool // the shards have had the same traces in the window before
}

// fitted is a model of some traces.
type fitted struct {
	*model.Model
	tb testing.TB
}

func fit(tb testing.TB, traces []trace, o fitOptions) fitted {
	tb.Helper()
	cfg := model.Config{MemoryBytes: o.memory, MaxOperations: o.names, TimedSpans: o.timed}
	var parts [][model.Ranges][]byte
	for shard := range max(o.shards, 1) {
		f := model.NewFitter(cfg)
		window := func() [model.Ranges][]byte {
			for i := shard; i < len(traces); i += max(o.shards, 1) {
				for j := range traces[i] {
					traces[i][j].Derive()
				}
				f.AddTrace(span.TraceID{byte(i), byte(i >> 8), byte(i >> 16)}, traces[i])
			}
			return f.Seal()
		}
		if o.warm {
			window()
			f = f.Next()
		}
		parts = append(parts, window())
	}
	o.budget.NoShared = o.budget.NoShared || noShared
	file, err := model.Finish(cfg, o.budget, parts...)
	if err != nil {
		tb.Fatal(err)
	}
	m, err := model.Open(file)
	if err != nil {
		tb.Fatal(err)
	}
	return fitted{m, tb}
}

// noShared is set while a test's models lack them, and asSmall while it then assigns their values all at once.
var noShared, asSmall bool

func (f fitted) sources() []regen.Source { return []regen.Source{{Model: f.Model, AsLarge: !asSmall}} }

func plain(t *regen.Trace) (out trace) {
	for _, s := range t.Clone().Spans {
		out = append(out, s.Span)
	}
	return out
}

// find returns the traces that a query selects, and why the model may lack others.
func (f fitted) find(q regen.Query) (found []trace, unknown []string) {
	f.tb.Helper()
	q.Unknown = func(reason string) { unknown = append(unknown, reason) }
	if err := regen.Traces(context.Background(), f.sources(), q, func(t *regen.Trace) error {
		found = append(found, plain(t))
		return nil
	}); err != nil {
		f.tb.Fatal(err)
	}
	return found, unknown
}

func (f fitted) export() []trace {
	found, _ := f.find(regen.Query{})
	return found
}

// gaveUp returns what each flagged service gave up, apart from shared values that the test itself has left out.
func (f fitted) gaveUp() map[string][]string {
	all := map[string][]string{}
	for _, w := range f.Summary().Windows {
		for _, c := range w.Coarsened {
			if !noShared || !c.OnlyShared() {
				all[c.Service] = c.GaveUp
			}
		}
	}
	return all
}

func (f fitted) compare(c *values.Comparison, service string) *values.Comparison {
	f.tb.Helper()
	r, rows, err := f.Values(service)
	if err != nil {
		f.tb.Fatal(err)
	}
	c = cmp.Or(c, values.NewComparison())
	c.Add(r, rows, nil)
	return c
}

func parents(t trace) []int32 {
	at := make(map[uint64]int32, len(t))
	out := make([]int32, len(t))
	for i, s := range t {
		out[i] = at[s.Parent] - 1
		at[s.ID] = int32(i + 1)
	}
	return out
}

// lookup returns a span's or its resource's pair of a key, or nil.
func lookup(s *span.Span, key string) *span.Pair {
	for _, a := range s.Attrs {
		if a.Key == key {
			return a.Pair
		}
	}
	for _, p := range s.Resource.Attrs {
		if p.Key == key {
			return p
		}
	}
	return nil
}

func valueOf(s *span.Span, key string) string {
	if p := lookup(s, key); p != nil {
		return values.Text(p)
	}
	return ""
}

// rowKey is a key of the spans of one row and status, or of their resources.
type rowKey struct {
	service, key string
	resource     bool
	row          uint64
	status       span.Status
}

func countValues(traces []trace) map[rowKey]map[uint64]int {
	out := map[rowKey]map[uint64]int{}
	add := func(s *span.Span, p *span.Pair, resource bool) {
		k := rowKey{s.Op.Service, p.Key, resource, s.Row.Hash, s.Status}
		if out[k] == nil {
			out[k] = map[uint64]int{}
		}
		out[k][p.Hash]++
	}
	for _, t := range traces {
		for i := range t {
			for _, a := range t[i].Attrs {
				add(&t[i], a.Pair, false)
			}
			for _, p := range t[i].Resource.Attrs {
				add(&t[i], p, true)
			}
		}
	}
	return out
}

// wantExact checks that in each row of the services that are not flagged, every value that is assigned comes as
// often as it was sent, and that a key with up to 100 values in its service keeps them all.
func wantExact(t *testing.T, f fitted, sent, assigned []trace, flagged ...string) {
	t.Helper()
	wantExactBut(t, f.gaveUp(), sent, assigned, flagged...)
}

// wantExactBut is wantExact, given the flags that excuse values.
func wantExactBut(t *testing.T, gaveUp map[string][]string, sent, assigned []trace, flagged ...string) {
	t.Helper()
	want, got := countValues(sent), countValues(assigned)
	distinct := map[rowKey]map[uint64]bool{}
	for k, counts := range want {
		k.row, k.status = 0, 0
		if distinct[k] == nil {
			distinct[k] = map[uint64]bool{}
		}
		for hash := range counts {
			distinct[k][hash] = true
		}
	}
	for k, counts := range want {
		if len(gaveUp[k.service]) > 0 != slices.Contains(flagged, k.service) {
			t.Fatalf("%s gave up %q", k.service, gaveUp[k.service])
		}
		left := 0
		for hash, n := range counts {
			if left += n; got[k][hash] != n && gaveUp[k.service] == nil && hash != span.NewOpaquePair(k.key, span.TypeString).Hash &&
				(got[k][hash] > 0 || len(distinct[rowKey{service: k.service, key: k.key, resource: k.resource}]) <= 100) {
				t.Fatalf("%+v has a value %d times, want %d", k, got[k][hash], n)
			}
		}
		for _, n := range got[k] {
			left -= n
		}
		if left != 0 && gaveUp[k.service] == nil {
			t.Fatalf("%+v lacks %d uses", k, left)
		}
	}
	if len(want) == 0 || len(got) > len(want) {
		t.Errorf("%d keys of rows were sent, and %d dealt", len(want), len(got))
	}
}

// agreement is the share of spans that have their parent's value, where both have the key.
func agreement(traces []trace, key string, sameService bool) float64 {
	var same, all float64
	for _, t := range traces {
		for i, parent := range parents(t) {
			if parent < 0 || sameService && t[parent].Op.Service != t[i].Op.Service {
				continue
			}
			if a, b := lookup(&t[i], key), lookup(&t[parent], key); a != nil && b != nil {
				if all++; a.Hash == b.Hash {
					same++
				}
			}
		}
	}
	return same / all
}

// possible is the share of assigned spans whose pair of labels some real span has.
func possible(sent, assigned []trace, label func(*span.Span) [2]string) float64 {
	seen := map[[2]string]bool{}
	for _, t := range sent {
		for i := range t {
			seen[label(&t[i])] = true
		}
	}
	var ok, all float64
	for _, t := range assigned {
		for i := range t {
			if l := label(&t[i]); l[1] != "" {
				if all++; seen[l] {
					ok++
				}
			}
		}
	}
	return ok / all
}

func pairOf(a, b string) func(*span.Span) [2]string {
	return func(s *span.Span) [2]string { return [2]string{valueOf(s, a), valueOf(s, b)} }
}

// outcome returns the error rate and a quantile of the spans that pass a filter.
func outcome(traces []trace, q float64, filter func(*span.Span) bool) (rate, quantile float64) {
	var durations []int64
	for _, t := range traces {
		for i := range t {
			if filter(&t[i]) {
				durations = append(durations, t[i].Duration())
				rate += float64(bit(t[i].Status == span.StatusError))
			}
		}
	}
	if len(durations) == 0 {
		return 0, 0
	}
	slices.Sort(durations)
	return rate / float64(len(durations)), float64(durations[int(math.Ceil(q*float64(len(durations))))-1])
}

// slowdown is by how many octaves the spans that pass a filter exceed the mean of their operations.
func slowdown(traces []trace, service string, filter func(*span.Span) bool) float64 {
	type sums struct{ n, octaves, chosen, chosenOctaves float64 }
	ops := map[uint64]sums{}
	for _, t := range traces {
		for i := range t {
			if t[i].Op.Service == service {
				op, x := ops[t[i].Op.Hash], math.Log2(float64(t[i].Duration()+1))
				if op.n, op.octaves = op.n+1, op.octaves+x; filter(&t[i]) {
					op.chosen, op.chosenOctaves = op.chosen+1, op.chosenOctaves+x
				}
				ops[t[i].Op.Hash] = op
			}
		}
	}
	var excess, n float64
	for _, op := range ops {
		excess, n = excess+op.chosenOctaves-op.chosen*op.octaves/op.n, n+op.chosen
	}
	return excess / n
}
