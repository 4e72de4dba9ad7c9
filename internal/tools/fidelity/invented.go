package fidelity

import (
	"fmt"
	"slices"
	"strings"

	"tracefold/internal/span"
)

// A row is an operation in one region, with a status and its values of the dimensions.
type row struct {
	*span.Row
	hash      uint64 // the same in every tally
	op        *operation
	durations map[int64]*[]float32 // by window
	values    map[uint64]use       // by identity
	callers   map[uint64]call      // by the hash of the caller's row
}

// use counts the spans of a row that have one value.
type use struct {
	*span.Pair
	spans int64
}

type call struct {
	caller *row
	spans  int64
}

func (r *row) String() string {
	text := r.op.String()
	for _, d := range r.Dimensions {
		text += fmt.Sprintf(" %s=%q", d.Key, d.Value)
	}
	return text
}

func (t *Tally) addRow(s *Span, op *operation) *row {
	of := s.Row
	if of == nil {
		of = &span.Row{Op: s.Op, Hash: s.Op.Hash}
	}
	internal := func(p *span.Pair) bool { return span.IsInternal(p.Key) }
	if slices.ContainsFunc(of.Dimensions, internal) && !of.Unknown { // a regenerated span need not show those
		of = span.NewRow(of.Op, slices.DeleteFunc(slices.Clone(of.Dimensions), internal))
	}
	hash := mix(op.hash^mix(of.Hash)) + uint64(s.Status)
	r := t.rows[hash]
	if r == nil {
		r = &row{Row: of, hash: hash, op: op, durations: map[int64]*[]float32{}, values: map[uint64]use{}, callers: map[uint64]call{}}
		t.rows[hash] = r
	}
	durations := r.durations[t.window(s)]
	if durations == nil {
		durations = new([]float32)
		r.durations[t.window(s)] = durations
	}
	*durations = append(*durations, float32(s.Duration()))
	s.eachValue(func(p *span.Pair) { r.values[identity(p)] = use{p, r.values[identity(p)].spans + 1} })
	return r
}

// eachValue visits the attributes of a span and of its resource.
func (s *Span) eachValue(fn func(*span.Pair)) {
	for _, a := range s.Attrs {
		fn(a.Pair)
	}
	if s.Resource != nil {
		for _, p := range s.Resource.Attrs {
			fn(p)
		}
	}
}

// claims reports whether a regenerated attribute says anything about the real span.
func claims(p *span.Pair) bool {
	return !p.Opaque && !strings.Contains(p.Value, "[tracefold: ") && !strings.HasPrefix(p.Key, "tracefold.")
}

func (out figures) rows(want, got *Tally) {
	var wrong, spans float64
	var worstCount, worstError figure
	for hash := range union(want.rows, got.rows) {
		w, g := want.rows[hash].orEmpty(), got.rows[hash].orEmpty()
		where := func() string { return w.or(g).String() }
		for window := range union(w.durations, g.durations) {
			a, b := w.durations[window], g.durations[window]
			off := max(length(a)-got.Scale*length(b), got.Scale*length(b)-length(a))
			wrong, spans = wrong+off, spans+length(a)
			worstCount.raise(off, where)
			if a != nil && b != nil {
				worstError.raise(max(percentileError(*a, *b, 50), percentileError(*a, *b, 99)), where)
			}
		}
	}
	if spans > 0 {
		out[rowCounts], out[rowPercentiles] = figure{wrong / spans, worstCount.worst}, worstError
	}
}

func length(durations *[]float32) float64 {
	if durations == nil {
		return 0
	}
	return float64(len(*durations))
}

var emptyRow = &row{}

func (r *row) orEmpty() *row { return r.or(emptyRow) }

func (r *row) or(other *row) *row {
	if r == nil || r == emptyRow {
		return other
	}
	return r
}

// invented counts the values and the calls that regenerated spans have and their real rows never had.
func (out figures) invented(want, got *Tally) {
	var values, calls, spans float64
	var worstValue, worstCall figure
	for hash, g := range got.rows {
		w, most := want.rows[hash].orEmpty(), 0.0
		for _, u := range g.values {
			if claims(u.Pair) && w.values[identity(u.Pair)].spans == 0 {
				most = max(most, float64(u.spans))
				worstValue.raise(float64(u.spans), func() string { return fmt.Sprintf("%v has %s=%q", g, u.Key, u.Text()) })
			}
		}
		values += most // spans with several such values cannot be told apart
		for caller, c := range g.callers {
			if w.callers[caller].spans == 0 {
				calls += float64(c.spans)
				worstCall.raise(float64(c.spans), func() string { return fmt.Sprint(c.caller, " -> ", g) })
			}
		}
		for _, durations := range g.durations {
			spans += length(durations)
		}
	}
	if spans > 0 {
		out[inventedValues], out[inventedCalls] = figure{values / spans, worstValue.worst}, figure{calls / spans, worstCall.worst}
	}
}

// combination is the whole set of values that some spans of one operation have, under one calling operation.
type combination struct {
	op, caller *operation // caller is nil at the top of a tree
	values     []*span.Pair
	spans      int64
}

func (t *Tally) addCombination(s *Span, op, caller *operation) {
	hash, values := op.hash, t.pairs[:0]
	if caller != nil {
		hash = mix(hash) + caller.hash
	}
	s.eachValue(func(p *span.Pair) {
		if claims(p) {
			hash, values = hash+mix(p.Hash), append(values, p)
		}
	})
	t.pairs = values
	c := t.combinations[hash]
	if c == nil {
		c = &combination{op: op, caller: caller, values: slices.Clone(values)}
		t.combinations[hash] = c
	}
	c.spans++
}

// each visits what a combination's spans claim: every two values together, and every value under the caller.
// Only keys that have few values in the real traces count.
func (c *combination) each(want *Tally, fn func(fact uint64, a, b *span.Pair)) {
	service := want.service(c.op.service.name)
	few := slices.DeleteFunc(slices.Clone(c.values), func(p *span.Pair) bool { return !service.hasFew(p.Key) })
	for i, a := range few {
		if c.caller != nil {
			fn(mix(mix(c.op.hash)+c.caller.hash)+mix(identity(a)), a, nil)
		}
		for _, b := range few[:i] {
			fn(mix(c.op.hash+mix(identity(a))+mix(identity(b))), a, b)
		}
	}
}

func (out figures) combinations(want, got *Tally) {
	if len(got.combinations) == 0 {
		return
	}
	for _, s := range want.services {
		s.countResources()
	}
	happened := map[uint64]bool{}
	for _, c := range want.combinations {
		c.each(want, func(fact uint64, _, _ *span.Pair) { happened[fact] = true })
	}
	var wrong, spans float64
	var worst figure
	for _, c := range got.combinations {
		where := ""
		c.each(want, func(fact uint64, a, b *span.Pair) {
			switch {
			case happened[fact] || where != "":
			case b == nil:
				where = fmt.Sprintf("%v has %s=%q under %v", c.op, a.Key, a.Text(), c.caller)
			default:
				where = fmt.Sprintf("%v has %s=%q with %s=%q", c.op, a.Key, a.Text(), b.Key, b.Text())
			}
		})
		if spans += float64(c.spans); where != "" {
			wrong += float64(c.spans)
			worst.raise(float64(c.spans), func() string { return where })
		}
	}
	out[inventedPairs] = figure{wrong / spans, worst.worst}
}
