package shared

import (
	"tracefold/internal/base/prefetch"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// learner tells keys that go with the trace from those that go with the row, or with nothing.
type learner struct {
	traces   uint32
	examined int               // spans, in this window
	lastOf   [1 << 14]lastSeen // by a hash of a row and a key, which any other may push out
}

type lastSeen struct {
	check uint32
	value span.Value
}

// evidence compares two guesses at a key's value: that of the span before it in its trace, and the last that its row had.
type evidence struct {
	trace  uint32
	before span.Value // in that trace
	// How often only the first was right, only the second, and neither.
	byTrace, byRow, neither uint16
	// Until there is any of that: how often both were, and by how much the first was mostly right where a row had no last value.
	both  uint16
	hunch int16
	// inTree is whether it has been seen in a trace that has several spans here.
	inTree bool
}

// Learn must see each trace before Find sees its pieces. order has the places of its spans in preorder.
func (f *Finder) Learn(b *span.Batch, spans []span.Skeleton, order []int32) {
	const first, thenOneIn, mostSpans = 1 << 13, 32, 256
	if f.traces++; f.examined > first && f.traces%thenOneIn != 0 {
		return
	}
	order = order[:min(len(order), mostSpans)]
	// A row's keys lie side by side in lastOf, so that they take few cache lines.
	rowHash := func(i int32) uint64 { return stitch.Mix(uint64(spans[i].Row)) }
	for _, i := range order {
		prefetch.At(b.Form(spans[i].Form), 0)
		for k := 0; k < min(len(f.keys), 64); k += 8 {
			prefetch.At(f.lastOf[:], int(rowHash(i)%uint64(len(f.lastOf)))+k)
		}
	}
	// A span whose parent or callee is elsewhere cannot show what it has in common with that.
	alone := len(spans) == 1 && (spans[0].Parent != 0 || spans[0].Kind.Calls())
	for _, i := range order {
		f.examined++
		row := rowHash(i)
		f.each(b, &spans[i], func(number uint16, v span.Value) {
			k, hash := &f.keys[number], row+uint64(number)
			last := &f.lastOf[hash%uint64(len(f.lastOf))]
			if known := last.check == uint32(hash>>32); k.trace == f.traces {
				k.seems = k.add(v == k.before, known, v == last.value)
				f.share(k, k.seems || k.relied)
			} else if !k.inTree && (alone || len(spans) > 1) { // so its keys are shared until a tree shows more, and leave room for others
				k.inTree, k.seems = !alone, alone && (k.shared || f.sharing < MaxKeys/2)
				f.share(k, k.seems || k.relied)
			}
			k.trace, k.before, *last = f.traces, v, lastSeen{uint32(hash >> 32), v}
		})
	}
}

// add takes whether each guess was right, and reports whether the key now seems to go with the trace.
func (e *evidence) add(byTrace, rowKnown, byRow bool) bool {
	const constant, memory = 8, 256
	switch {
	case !rowKnown && byTrace:
		e.hunch = min(e.hunch+1, memory)
	case !rowKnown:
		e.hunch = max(e.hunch-1, -memory)
	case byTrace && byRow:
		e.both = min(e.both+1, constant)
	case byTrace:
		e.byTrace++
	case byRow:
		e.byRow++
	default:
		e.neither++
	}
	switch all := e.byTrace + e.byRow + e.neither; all {
	case 0:
		return e.hunch > 0 && e.both < constant
	case memory:
		e.byTrace, e.byRow, e.neither = e.byTrace/2, e.byRow/2, e.neither/2
	}
	return e.byTrace > 2*e.byRow && 2*e.byTrace > e.neither
}

// each calls fn with a span's values that are not opaque.
func (f *Finder) each(b *span.Batch, s *span.Skeleton, fn func(key uint16, v span.Value)) {
	variable := s.First
	for _, v := range b.Form(s.Form) {
		switch k := f.keyOf(b, v); {
		case !v.Opaque() && k != 0:
			fn(k, v)
		case v.Opaque():
			if variable++; k != 0 && !b.Variables[variable].Opaque() {
				fn(k, b.Variables[variable].Value())
			}
		}
	}
}

// share says whether a key is shared from now on.
func (f *Finder) share(k *key, shared bool) {
	switch {
	case shared && !k.shared && f.sharing < MaxKeys-1:
		k.shared, f.sharing = true, f.sharing+1
	case !shared && k.shared:
		k.shared, f.sharing = false, f.sharing-1
	default:
		return
	}
	f.generation, f.attrs = f.generation+1, f.attrs[:0]
}

// Shares reports whether a key is sure to be shared for the rest of the window, given the low bits of its hash.
func (f *Finder) Shares(hash uint32) bool {
	const settled = 16
	k := &f.keys[f.numbers.Find(uint64(hash))]
	k.relied = k.relied || k.shared && k.byTrace >= settled
	return k.relied
}
