package trait

import (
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
}

// Learn must see each trace before Find sees its pieces. order has the places of its spans in preorder.
func (f *Finder) Learn(b *span.Batch, spans []span.Skeleton, order []int32) {
	const first, thenOneIn, mostSpans = 1 << 13, 32, 256
	if f.traces++; f.examined > first && f.traces%thenOneIn != 0 {
		return
	}
	for _, i := range order[:min(len(order), mostSpans)] {
		f.examined++
		f.each(b, &spans[i], true, func(k *key, v span.Value) {
			hash := stitch.Mix(uint64(spans[i].Row)<<16 ^ uint64(k.family))
			last := &f.lastOf[hash%uint64(len(f.lastOf))]
			if known := last.check == uint32(hash>>32); k.trace == f.traces {
				k.shared = k.add(v == k.before, known, v == last.value)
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
