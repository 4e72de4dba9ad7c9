package shared

import (
	"slices"

	"tracefold/internal/base/prefetch"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// learner tells keys that go with the trace from those that go with the row, or with nothing.
type learner struct {
	traces   uint32
	examined int // spans, in this window
	uses     []use
	// In these, any entry may push out another.
	lastOf  [1 << 14]lastSeen // by a row and a key
	inTrace [1 << 16]lastSeen // by a trace and a key that has never come twice at once
	usedBy  [1 << 13]lastSeen // by value, with some of a trace's hash for it
}

// use is one attribute of a span that is being examined.
type use struct {
	attr
	variable span.Variable
	ofRow    uint64 // a hash of the key and the span's row
	hash     Value
}

type lastSeen struct {
	check uint32
	value Value
}

func entryOf(table []lastSeen, hash uint64) *lastSeen { return &table[hash&uint64(len(table)-1)] }

// swap puts a value into a table, and returns the one that it had for the same hash.
func swap(table []lastSeen, hash uint64, v Value) (last Value, known bool) {
	entry := entryOf(table, hash)
	last, known, *entry = entry.value, entry.check == uint32(hash>>32), lastSeen{uint32(hash >> 32), v}
	return last, known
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
	// Of how many traces its value had come in another.
	recurred, of uint16

	varies bool // some row has had two of its values
	tested bool // it has come twice in a trace
	atOnce bool // and not only in pieces that were fitted apart
}

// Learn must see each trace before Find sees its pieces. trace is a hash of its id, and order has the places of its spans in preorder.
func (f *Finder) Learn(b *span.Batch, trace uint64, spans []span.Skeleton, order []int32) {
	const first, thenOneIn, mostSpans = 1 << 13, 64, 256
	// Only a choice by the hash takes all pieces of a trace, and only one by turns takes a share of traces that have the same id.
	if f.traces++; f.examined > first && f.traces%thenOneIn != 0 && stitch.Mix(trace)%thenOneIn != 0 {
		return
	}
	order = order[:min(len(order), mostSpans)]
	f.examined += len(order)
	for some := range slices.Chunk(order, 16) {
		for _, u := range f.usesOf(b, spans, some) {
			if u.hash != 0 {
				f.observe(&f.keys[u.key], u.hash, trace, u.ofRow)
			}
		}
	}
}

// usesOf returns the attributes of the spans at some places, and begins to load what observe will need for them.
// Few traces are examined, so little of that is in the cache. Each step is a loop of its own, so that its misses overlap.
func (f *Finder) usesOf(b *span.Batch, spans []span.Skeleton, places []int32) []use {
	for _, i := range places {
		prefetch.At(b.Form(spans[i].Form), 0)
		prefetch.Of(b.Row(spans[i].Row))
	}
	for _, i := range places {
		for _, v := range b.Form(spans[i].Form) {
			prefetch.At(f.known, int(v.Number()))
		}
	}
	f.uses = f.uses[:0]
	for _, i := range places {
		row := b.Row(spans[i].Row).Hash
		f.each(b, &spans[i], func(a attr, variable span.Variable) {
			// A row's keys lie side by side in lastOf, so that they take few cache lines.
			f.uses = append(f.uses, use{attr: a, variable: variable, ofRow: row + uint64(a.key)})
			if !a.value.Opaque() {
				b.PrefetchValue(a.value)
			} else if !variable.Opaque() && !variable.Value().Spelled() {
				b.PrefetchValue(variable.Value())
			}
		})
	}
	for i := range f.uses {
		u := &f.uses[i]
		u.hash = hashOf(b, u.attr, u.variable)
		prefetch.Of(entryOf(f.lastOf[:], u.ofRow))
		prefetch.Of(entryOf(f.usedBy[:], stitch.Mix(uint64(u.hash))))
	}
	return f.uses
}

// observe takes one use of a key. ofRow is a hash of the key and the span's row.
func (f *Finder) observe(k *key, v Value, trace, ofRow uint64) {
	last, rowKnown := swap(f.lastOf[:], ofRow, v)
	before, again := k.before, k.trace == f.traces
	if k.atOnce = k.atOnce || again; !again {
		by, known := swap(f.usedBy[:], stitch.Mix(uint64(v)), Value(trace))
		k.count(known && by != Value(trace))
	}
	if !k.atOnce {
		before, again = swap(f.inTrace[:], stitch.Mix(trace+uint64(k.Key)), v)
	}
	if again {
		if !k.tested {
			k.tested = true
			f.redescribe()
		}
		k.seems = k.add(v == before, rowKnown, v == last)
		f.share(k, k.seems || k.relied)
	}
	k.varies, k.trace, k.before = k.varies || rowKnown && v != last, f.traces, v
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

// each calls fn with a span's attributes, but for those whose keys found no room. The Variable is that of an attribute that has one.
func (f *Finder) each(b *span.Batch, s *span.Skeleton, fn func(attr, span.Variable)) {
	variables, variable := b.Variables[s.First:], uint16(0)
	for _, v := range b.Form(s.Form) {
		if v.Opaque() {
			variable++
		}
		if k := f.keyOf(b, v); k != 0 {
			fn(attr{v, variable, k}, variables[variable])
		}
	}
}

// hashOf returns the Value of an attribute, or 0 if intake kept neither its text nor a digest.
func hashOf(b *span.Batch, a attr, variable span.Variable) Value {
	switch v := variable.Value(); {
	case !a.value.Opaque():
		return ValueOf(uint64(b.ShortHash(a.value)))
	case variable.Opaque():
		return Value(b.Digest(variable))
	case v.Spelled():
		return spelledValue(b, a.value, v)
	default:
		return ValueOf(uint64(b.ShortHash(v)))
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
	f.redescribe()
}

// Shares reports whether a key is sure to be shared for the rest of the window, given the low bits of its hash.
func (f *Finder) Shares(hash uint32) bool {
	const settled = 16
	k := &f.keys[f.numbers.Find(uint64(hash))]
	k.relied = k.relied || k.shared && k.byTrace >= settled
	return k.relied
}
