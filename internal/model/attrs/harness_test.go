package attrs

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"tracefold/internal/model/entropy"
	"tracefold/internal/model/text"
	"tracefold/internal/span"
)

// trace is a tree with parents before their children.
type trace []span.Span

// fitted is a model of some traces' attributes.
type fitted struct {
	tables  map[string]*Table
	reports map[string]Report
	price   int // of all services
	ops     map[uint64]int
	words   []string
	blocks  [][]byte
	usage   entropy.Usage
}

type fitOptions struct {
	shards int
	memory int64
	rung   int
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

func nodes(t trace) []Node {
	out := make([]Node, len(t))
	for i, parent := range parents(t) {
		out[i] = Node{&t[i], parent, t[i].Op.ServiceHash, t[i].Op.Hash}
	}
	return out
}

func fit(tb testing.TB, traces []trace, o fitOptions) *fitted {
	tb.Helper()
	f := &fitted{tables: map[string]*Table{}, reports: map[string]Report{}, ops: map[uint64]int{}, usage: entropy.Usage{}}
	fitters := make([]*Fitter, max(o.shards, 1))
	for i := range fitters {
		fitters[i] = NewFitter(cmp.Or(o.memory, 1<<30))
	}
	var services []*span.Op
	opsOf := map[string]int{}
	for i, t := range traces {
		fitter := fitters[i%len(fitters)]
		if fitter.Add(nodes(t)); fitter.Bytes() > fitter.limit {
			tb.Fatalf("the fitter holds %d bytes of %d", fitter.Bytes(), fitter.limit)
		}
		for _, s := range t {
			if _, ok := f.ops[s.Op.Hash]; !ok {
				if opsOf[s.Op.Service] == 0 {
					services = append(services, s.Op)
				}
				f.ops[s.Op.Hash] = opsOf[s.Op.Service]
				opsOf[s.Op.Service]++
			}
		}
	}
	var m Merger
	for _, s := range services {
		var parts [][]byte
		for _, fitter := range fitters {
			parts = append(parts, fitter.AppendPartial(nil, s.ServiceHash))
		}
		if err := m.Add(parts, func(op uint64) int { return f.ops[op] }); err != nil {
			tb.Fatal(err)
		}
	}
	for _, prices := range m.Prices() {
		f.price += prices[o.rung]
	}
	var reports []Report
	f.words, f.blocks, reports = m.Encode(slices.Repeat([]int{o.rung}, len(services)))
	words := NewWords(f.words)
	for i, s := range services {
		table, err := Decode(f.blocks[i], words, f.usage)
		if err != nil {
			tb.Fatal(s.Service, err)
		}
		f.tables[s.Service], f.reports[s.Service] = table, reports[i]
	}
	return f
}

func (f *fitted) bytes() int {
	n := len(text.Append(nil, f.words))
	for _, b := range f.blocks {
		n += len(b)
	}
	return n
}

func (f *fitted) targets(t trace) []Target {
	out := make([]Target, len(t))
	for i, parent := range parents(t) {
		out[i] = Target{&t[i], f.tables[t[i].Op.Service], parent, int32(f.ops[t[i].Op.Hash])}
	}
	return out
}

// sortLikeModel sorts traces as a model regenerates them: by entry operation and duration.
func sortLikeModel(traces []trace) {
	slices.SortStableFunc(traces, func(a, b trace) int {
		return cmp.Or(cmp.Compare(a[0].Op.Hash, b[0].Op.Hash), cmp.Compare(cellOf(&a[0])>>5, cellOf(&b[0])>>5))
	})
}

// deal returns the traces with dealt attributes.
func (f *fitted) deal(traces []trace, exact bool) []trace {
	out := slices.Clone(traces)
	sortLikeModel(out)
	d := NewDealer(exact)
	for i := range out {
		out[i] = slices.Clone(out[i])
		d.Deal(f.targets(out[i]), uint64(i))
		for j := range out[i] {
			out[i][j].Attrs = slices.Clone(out[i][j].Attrs)
		}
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
		return Text(p)
	}
	return ""
}

type serviceKey struct {
	service, key string
	resource     bool
}

type valueCounts map[serviceKey]map[span.Pair]int

func countValues(traces []trace) valueCounts {
	out := valueCounts{}
	add := func(s *span.Span, p *span.Pair, resource bool) {
		k := serviceKey{s.Op.Service, p.Key, resource}
		if out[k] == nil {
			out[k] = map[span.Pair]int{}
		}
		out[k][*p]++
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

// distances returns the total variation distance of each key that has up to 100 values.
func (want valueCounts) distances(got valueCounts) map[serviceKey]float64 {
	out := map[serviceKey]float64{}
	for k, values := range want {
		var wanted, dealt, shared int
		for p, n := range values {
			wanted, shared = wanted+n, shared+min(n, got[k][p])
		}
		for _, n := range got[k] {
			dealt += n
		}
		if len(values) <= gatedValues {
			out[k] = 1 - float64(shared)/float64(max(wanted, dealt))
		}
	}
	return out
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

// possible is the share of dealt spans whose pair of labels some real span has.
func possible(sent, dealt []trace, label func(*span.Span) [2]string) float64 {
	seen := map[[2]string]bool{}
	for _, t := range sent {
		for i := range t {
			seen[label(&t[i])] = true
		}
	}
	var ok, all float64
	for _, t := range dealt {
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
				rate += float64(cellOf(&t[i]) & failedBit)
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
