package trait

import (
	"math"
	"time"

	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// learner tells keys that go with the trace from those that go with the row, or with nothing.
type learner struct {
	traces   uint32
	window   uint32 // counts them
	examined int    // spans, in this window
	// In these, any entry may push out another.
	lastOf  [1 << 14]lastSeen // by a row and a key
	inTrace [1 << 16]lastSeen // by a trace and a key that has never come twice at once
	runOf   [1 << 12]run      // by a row and a key
	usedBy  [1 << 13]lastSeen // by value, with some of a trace's hash for it
}

type lastSeen struct {
	check uint32
	value Value
}

// swap puts a value into a table, and returns the one that it had for the same word.
func swap(table []lastSeen, word uint64, v Value) (last Value, known bool) {
	hash := stitch.Mix(word)
	entry := &table[hash%uint64(len(table))]
	last, known, *entry = entry.value, entry.check == uint32(hash>>32), lastSeen{uint32(hash >> 32), v}
	return last, known
}

// run follows a row's uses of a key, to see whether it changes over from one value to another, or between one value and a mix.
type run struct {
	word          uint64
	value, steady Value // the last, and the last that came leastRun times in turn
	length        uint32
	lengths       [lastRuns]uint16 // of the runs before this one, the newest first
	ended         uint32           // the sum of those
	began         int64            // when this run's first span ended

	// The first window in which it no longer counts that the row changed over, and that one of its runs outlasted a batch.
	switchedUntil, heldUntil uint32
}

const (
	leastRun = 16
	lastRuns = 16
	// A run that is so many times as long as the lastRuns before or after it seldom comes by chance.
	outlasts = 4
	// An SDK exports every 5 s by default, and two batches of one pod may come in turn.
	longestBatch = 12 * time.Second
)

// follow takes a trace's use of a key in a row, and reports whether the row has changed over in this window, and how.
func (r *run) follow(word uint64, v Value, end int64, window uint32) (why reason, switched bool) {
	if r.word != word {
		*r = run{word: word}
	}
	if r.switches(v) {
		r.switchedUntil = window + 1
	}
	if r.length == 1 {
		r.began = end
	} else if r.length >= leastRun && end-r.began > int64(longestBatch) {
		r.heldUntil = window + 2 // a change may come early in the next
	}
	if why = briefRuns; window < r.heldUntil {
		why = lastingChange
	}
	return why, window < r.switchedUntil
}

// switches reports whether a use completes a change.
func (r *run) switches(v Value) bool {
	if r.value != v {
		oldest, last := uint32(r.lengths[lastRuns-1]), min(r.length, math.MaxUint16)
		copy(r.lengths[1:], r.lengths[:])
		r.lengths[0], r.ended = uint16(last), r.ended+last-oldest
		r.value, r.length = v, 1
		return oldest > outlasts*r.ended
	}
	if r.length++; r.lengths[lastRuns-1] > 0 && r.length == outlasts*r.ended {
		return true
	}
	if r.length != leastRun {
		return false
	}
	before := r.steady
	r.steady = v
	return before != 0 && before != v
}

// evidence compares two guesses at a key's value: that of the span before it in its trace, and the last that its row had.
type evidence struct {
	trace  uint32
	before Value // in that trace
	// How often only the first was right, only the second, and neither.
	byTrace, byRow, neither uint16
	// Until there is any of that: how often both were, and by how much the first was mostly right where a row had no last value.
	both  uint16
	hunch int16

	varies bool // it has had two values
	tested bool // it has come twice in a trace
	atOnce bool // and not only in pieces that were fitted apart
	// Of how many traces its value had come in another.
	recurred, of uint16
}

// Learn must see each trace before Find sees its pieces. order has the places of its spans in preorder.
func (f *Finder) Learn(b *span.Batch, trace uint64, spans []span.Skeleton, order []int32) {
	const first, thenOneIn, mostSpans = 1 << 13, 64, 256
	// Only a choice by the hash takes all pieces of a trace, and only one by turns takes a share of traces that have the same id.
	if f.traces++; f.examined > first && f.traces%thenOneIn != 0 && stitch.Mix(trace)%thenOneIn != 0 {
		return
	}
	for _, i := range order[:min(len(order), mostSpans)] {
		f.examined++
		f.each(b, &spans[i], allKeys, func(k *key, u use) {
			v := f.value(b, u)
			ofRow := uint64(spans[i].Row)<<16 ^ uint64(k.family)
			last, rowKnown := swap(f.lastOf[:], ofRow, v)
			before, again := k.before, k.trace == f.traces
			if k.atOnce = k.atOnce || again; !again {
				by, known := swap(f.usedBy[:], uint64(v), Value(trace))
				k.count(known && by != Value(trace))
				if why, switched := f.runOf[stitch.Mix(ofRow)%uint64(len(f.runOf))].follow(ofRow, v, spans[i].End, f.window); switched {
					f.noteSwitch(k, spans[i].Service, why)
				}
			}
			if !k.atOnce {
				before, again = swap(f.inTrace[:], trace^uint64(k.family), v)
			}
			if again {
				k.tested, k.shared = true, k.add(v == before, rowKnown, v == last)
			}
			k.varies, k.trace, k.before = k.varies || k.before != 0 && v != k.before, f.traces, v
		})
	}
}

// count takes whether a trace's value had come in another.
func (e *evidence) count(recurred bool) {
	const memory = 1 << 12
	if e.of++; recurred {
		e.recurred++
	}
	if e.of == memory {
		e.recurred, e.of = e.recurred/2, e.of/2
	}
}

// recurs reports whether the key's values come again, as tenants do and the ids of requests do not.
func (e *evidence) recurs() bool { return e.recurred > e.of/32 }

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
