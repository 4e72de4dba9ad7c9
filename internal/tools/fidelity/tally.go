// Package fidelity measures how well regenerated traces and profiles match the
// real ones, on each fidelity gate.
//
// It counts in its own plain way, from raw durations and whole stacks, and
// shares no counting code with the model. Each side streams into a Tally, which
// takes about 12 bytes a span; Compare then sets two tallies side by side.
package fidelity

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/calltree"
	"tracefold/internal/span"
)

// Span is a real or a regenerated span.
type Span struct {
	span.Span
	Region string
	// Part numbers the pieces into which borders and seals cut a real trace.
	// Leave it 0 if that is not known, and on regenerated spans.
	Part int
}

// Options must be the same for tallies that are compared.
type Options struct {
	Window time.Duration
	// Flagged are services that were flagged as coarsened. Only their totals and
	// uncut edges are counted, and trees that touch them are left out.
	Flagged map[string]bool
	Causes  []Cause
	// Combinations keeps every distinct set of values, which only real traffic has few of.
	Combinations bool
}

// Tally is what the gates need to know of a stream of traces. It is not safe
// for concurrent use.
type Tally struct {
	Options
	// Scale is how many spans each one stands for: 1, or more in a sample.
	Scale float64
	Spans int64

	ops           map[opKey]*operation
	opList        []*operation
	services      map[string]*service
	sums          map[sumKey]*sum
	edges         map[edge]split
	shapes        map[uint64]shape
	timing        timing
	values        map[uint64]*value
	tenants, pods inheritance
	examples      examples
	rows          map[uint64]*row
	waits         map[string][]float32 // from producer to consumer, by topic
	combinations  map[uint64]*combination

	// Scratch space for one trace.
	forest calltree.Forest
	spans  []Span
	opOf   []*operation
	rowOf  []*row // nil for a flagged service
	pairs  []*span.Pair
	hashes []uint64
}

// NewTally returns an empty tally.
func NewTally(o Options) *Tally {
	return &Tally{Options: o, Scale: 1, ops: map[opKey]*operation{}, services: map[string]*service{}, sums: map[sumKey]*sum{},
		edges: map[edge]split{}, shapes: map[uint64]shape{}, values: map[uint64]*value{},
		rows: map[uint64]*row{}, waits: map[string][]float32{}, combinations: map[uint64]*combination{}}
}

type opKey struct {
	region string
	op     uint64
}

// operation is a span.Op in one region.
type operation struct {
	index   uint32 // in opList
	hash    uint64 // the same in every tally; of the service alone if it is flagged
	service *service
	key     sumKey // of the last sum used
	sum     *sum
	endings []ending
}

type service struct {
	name      string
	flagged   bool
	spans     int64
	keys      map[string]*attribute
	resources map[uint64]*resource
	suspects  *suspects // nil unless a cause was planted here
}

// sumKey is what promise 3 calls a key. The operation is empty if the service is flagged.
type sumKey struct {
	region, service, operation string
	window                     int64
}

type sum struct {
	count, errors int64
	durations     []float32
	ends          ends
	bands         uint64 // a sum of hashes, one for the band between round bounds that holds each duration
}

// edge is the calls from one operation to another that end in one window.
type edge struct {
	caller, callee uint64
	window         int64
}

// split counts things that lie within one part of a trace, and those that span several.
type split struct{ whole, cut int64 }

func (s split) plus(cut bool) split {
	if cut {
		return split{s.whole, s.cut + 1}
	}
	return split{s.whole + 1, s.cut}
}

type shape struct {
	split
	top *operation
}

// AddTrace counts the spans of one trace, which must not hold duplicates. It does not keep the slice.
func (t *Tally) AddTrace(spans []Span) {
	t.Spans += int64(len(spans))
	t.opOf, t.rowOf = t.opOf[:0], reuse.Zeroed(t.rowOf, len(spans))
	for i := range spans {
		op := t.operation(&spans[i])
		t.opOf = append(t.opOf, op)
		t.addSpan(&spans[i], op)
		if !op.service.flagged {
			t.rowOf[i] = t.addRow(&spans[i], op)
		}
	}
	t.spans = spans
	t.forest.Build(len(spans), func(i int) *span.Span { return &spans[i].Span })
	t.hashes = reuse.Zeroed(t.hashes, len(spans))
	for tree := range t.forest.Trees() {
		t.addTree(tree)
	}
}

func (t *Tally) operation(s *Span) *operation {
	key := opKey{s.Region, s.Op.Hash}
	if len(t.Flagged) > 0 && t.Flagged[s.Op.Service] {
		key.op = s.Op.ServiceHash
	}
	op := t.ops[key]
	if op == nil {
		op = &operation{index: uint32(len(t.opList)), hash: xxh3.HashStringSeed(s.Region, key.op), service: t.service(s.Op.Service)}
		op.key = sumKey{region: s.Region, service: s.Op.Service}
		if !op.service.flagged {
			op.key.operation = s.Op.Name
		}
		t.ops[key] = op
		t.opList = append(t.opList, op)
	}
	return op
}

func (t *Tally) service(name string) *service {
	s := t.services[name]
	if s == nil {
		s = &service{name: name, flagged: t.Flagged[name], keys: map[string]*attribute{}, resources: map[uint64]*resource{}}
		s.suspects = newSuspects(name, t.Causes)
		t.services[name] = s
	}
	return s
}

func (t *Tally) window(s *Span) int64 { return s.End / int64(t.Window) }

func (t *Tally) addSpan(s *Span, op *operation) {
	if w := t.window(s); op.sum == nil || op.key.window != w {
		op.key.window = w
		if op.sum = t.sums[op.key]; op.sum == nil {
			op.sum = &sum{}
			t.sums[op.key] = op.sum
		}
	}
	op.sum.count++
	if s.Status == span.StatusError {
		op.sum.errors++
	}
	if !op.service.flagged {
		op.sum.durations = append(op.sum.durations, float32(s.Duration()))
		band, _ := slices.BinarySearch(roundBounds, s.Duration())
		op.sum.bands += mix(uint64(band) + 1)
		t.addEnd(s, op.sum)
		t.addAttributes(s, op)
	}
}

// addTree counts one tree's edges, shape and timing. tree has parents first.
func (t *Tally) addTree(tree []int32) {
	cut, flagged := false, false
	for k := len(tree) - 1; k >= 0; k-- {
		i := tree[k]
		s, op := &t.spans[i], t.opOf[i]
		flagged = flagged || op.service.flagged
		// hashes[i] has been the sum over the children, which ignores their order.
		t.hashes[i] = mix(mix(op.hash+uint64(s.Status)) ^ t.hashes[i])
		if p := t.forest.Parent(i); p >= 0 {
			t.hashes[p] += t.hashes[i]
			across := t.spans[p].Part != s.Part
			e := edge{t.opOf[p].hash, op.hash, t.window(s)}
			t.edges[e], cut = t.edges[e].plus(across), cut || across
		}
		t.addCall(i)
	}
	if flagged {
		return
	}
	top := tree[0]
	hash := t.hashes[top] + min(t.spans[top].Parent, 1) // a fragment is not an entry point
	t.shapes[hash] = shape{t.shapes[hash].plus(cut), t.opOf[top]}
	t.addTiming(tree)
	t.addWaits(tree)
	t.addInherited(tree)
	t.addExamples(tree)
}

// addCall notes under which caller a span came.
func (t *Tally) addCall(i int32) {
	r, p := t.rowOf[i], t.forest.Parent(i)
	if r == nil {
		return
	}
	var caller *operation
	if p >= 0 && t.rowOf[p] != nil {
		from := t.rowOf[p]
		r.callers[from.hash], caller = call{from, r.callers[from.hash].spans + 1}, from.op
	}
	if t.Combinations {
		t.addCombination(&t.spans[i], r.op, caller)
	}
}

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
