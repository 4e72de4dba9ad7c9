package trait

import (
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// Finder finds the changes in a shard's pieces. A resource is always a trait, and it learns which keys are.
// The zero value is ready. It is not safe for concurrent use.
type Finder struct {
	keys    []key // from 1. Key 0 stands for those that found no room
	numbers reuse.Numbers
	learner

	// Of the catalog at hand.
	epoch  uint64
	forms  []uint32      // where each begins in attrs, plus one
	attrs  []uint16      // twice the key's number, plus 1 for a variable
	hashes reuse.Numbers // by span.Value: its Value

	// Of the piece at hand.
	resource span.Value
	undo     []former
	onTop    []*span.Value // what holds for all of it
	changes  []Change
}

const maxKeys = 1 << 13

type key struct {
	held   span.Value // by the span at hand, or by the nearest above it that has the key
	family Family
	shared bool
	evidence
}

// former is what held before a change, and holds again from some place on.
type former struct {
	held  *span.Value
	value span.Value
	from  uint32
}

// Next readies the Finder for another window.
func (f *Finder) Next() {
	if f.examined = 0; len(f.keys) == maxKeys {
		*f = Finder{}
	}
}

// Begin must come before the traces of a batch.
func (f *Finder) Begin(b *span.Batch) {
	if f.keys == nil {
		f.keys = make([]key, 1, maxKeys) // which never moves
		f.numbers.Reset(0)
	}
	if f.epoch != b.Epoch {
		f.epoch, f.forms, f.attrs = b.Epoch, f.forms[:0], f.attrs[:0]
		f.hashes.Reset(0)
		clear(f.lastOf[:])
	}
}

// keysOf returns an element of Finder.attrs for each attribute of a form.
func (f *Finder) keysOf(b *span.Batch, number uint32) []uint16 {
	form := b.Form(number)
	if f.forms = reuse.Extend(f.forms, int(number)+1); f.forms[number] == 0 {
		f.forms[number] = uint32(len(f.attrs)) + 1
		for _, v := range form {
			f.attrs = append(f.attrs, 2*f.number(b.Pair(v).KeyHash)+uint16(v&1))
		}
	}
	return f.attrs[f.forms[number]-1:][:len(form)]
}

func (f *Finder) number(hash uint64) uint16 {
	n := f.numbers.Find(hash)
	if n == 0 && len(f.keys) < maxKeys {
		n, f.keys = f.numbers.Add(hash, uint32(len(f.keys))), append(f.keys, key{family: Family(hash) &^ 1})
	}
	return uint16(n)
}

// each calls fn with a span's values that are not opaque, of all keys or only of the shared ones.
func (f *Finder) each(b *span.Batch, s *span.Skeleton, all bool, fn func(*key, span.Value)) {
	variable := s.First
	for i, attr := range f.keysOf(b, s.Form) {
		variable += uint32(attr & 1)
		switch k := &f.keys[attr/2]; {
		case !k.shared && (!all || attr < 2):
		case attr&1 == 0:
			fn(k, b.Form(s.Form)[i])
		case !b.Variables[variable].Opaque():
			fn(k, b.Variables[variable].Value())
		}
	}
}

// Find returns a piece's changes, in any order and valid until the next call. piece has the places
// of its spans in preorder, and size gives that of a span's subtree.
func (f *Finder) Find(b *span.Batch, spans []span.Skeleton, piece []int32, size func(int32) uint32) []Change {
	f.changes = f.changes[:0]
	end := uint32(len(piece))
	for at, i := range piece {
		s, place := &spans[i], uint32(at)
		f.restore(place)
		if v := b.Variables[s.First].Value(); v != f.resource && len(b.Resource(v).Attrs) > 0 {
			f.change(b, &f.resource, v, Family(s.Service)|1, place, place+size(i))
		}
		f.each(b, s, false, func(k *key, v span.Value) {
			if k.held == 0 { // it goes on the top, so that the span's siblings need none
				f.change(b, &k.held, v, k.family, 0, end)
			} else if k.held != v {
				f.change(b, &k.held, v, k.family, place, place+size(i))
			}
		})
	}
	f.restore(end)
	for _, held := range f.onTop {
		*held = 0
	}
	f.onTop = f.onTop[:0]
	return f.changes
}

// change gives a value to the spans from one place up to another.
func (f *Finder) change(b *span.Batch, held *span.Value, v span.Value, family Family, from, to uint32) {
	if from == 0 {
		f.onTop = append(f.onTop, held)
	} else {
		f.undo = append(f.undo, former{held, *held, to})
	}
	value := Value(f.hashes.Find(uint64(v)))
	if value == 0 {
		if p := b.Pair(v); p != nil {
			value = ValueOf(p.Hash)
		} else {
			value = ofResource(b.Resource(v))
		}
		f.hashes.Add(uint64(v), uint32(value))
	}
	*held, f.changes = v, append(f.changes, Change{from, value, family})
}

// restore undoes the changes that end before a place.
func (f *Finder) restore(place uint32) {
	for n := len(f.undo); n > 0 && f.undo[n-1].from <= place; n-- {
		*f.undo[n-1].held, f.undo = f.undo[n-1].value, f.undo[:n-1]
	}
}
