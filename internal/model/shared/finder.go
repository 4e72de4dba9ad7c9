package shared

import (
	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// Finder finds the changes in a shard's pieces. The zero value is ready. It is not safe for concurrent use.
type Finder struct {
	keys       []key // from 1. Key 0 stands for those that found no room
	numbers    reuse.Numbers
	sharing    int    // how many are shared
	generation uint32 // it rises whenever those change
	learner
	glossary []byte // of the window; see appendChange

	// Of the catalog at hand.
	epoch uint64
	forms []form
	attrs []attr
	lists reuse.Numbers // by a hash of a form's attrs: where they begin, plus one
	known []known       // by a value's number

	// Of the piece at hand.
	resource holding
	undo     []former
	onTop    []*holding // what holds for all of it
	logged   []byte
}

const mostLearnt = 1 << 13

type key struct {
	Key
	held holding // by the span at hand, or by the nearest above it that has the key
	// Once Shares has said that a key is shared, it stays so until the window ends.
	shared, seems, relied bool
	evidence
}

// form says where in Finder.attrs the shared attributes of a span.Form are.
type form struct{ from, to, generation uint32 }

// attr is a shared attribute of a form.
type attr struct {
	value    span.Value // an opaque one for a variable
	variable uint16     // its place among a span's, after the resource
	key      uint16
}

// known is what has been worked out about a value of the catalog.
type known struct {
	hash Value
	key  uint16 // of one that a form has: its place in Finder.keys, plus one
	code uint16 // in the log
}

// holding is a value and its hash. A spelled value and a numbered one can have the same.
type holding struct {
	value span.Value
	hash  Value
}

// former is what held before a change, and holds again from some place on.
type former struct {
	held  *holding
	value holding
	from  uint32
}

// Next readies the Finder for another window.
func (f *Finder) Next() {
	if f.examined, f.glossary, f.known = 0, nil, f.known[:0]; len(f.keys) == mostLearnt {
		*f = Finder{}
	}
	for i := range f.keys {
		f.keys[i].relied = false
		f.share(&f.keys[i], f.keys[i].seems)
	}
}

// Begin must come before the traces of a batch.
func (f *Finder) Begin(b *span.Batch) {
	if f.keys == nil {
		f.keys, f.generation = make([]key, 1, mostLearnt), 1 // which never moves
		f.numbers.Reset(0)
	}
	if f.epoch != b.Epoch {
		f.epoch, f.forms, f.attrs, f.known = b.Epoch, f.forms[:0], f.attrs[:0], f.known[:0]
		clear(f.lastOf[:])
	}
	f.known = reuse.Extend(f.known, b.Values())
	f.forms = reuse.Extend(f.forms, b.Forms())
}

// Prefetch begins to load what Find will need for a span. It follows Begin.
func (f *Finder) Prefetch(b *span.Batch, s *span.Skeleton) {
	prefetch.At(f.forms, int(s.Form))
	prefetch.At(f.known, int(b.Variables[s.First].Value().Number()))
}

// keyOf returns the place in f.keys of the key of one of a form's attributes.
func (f *Finder) keyOf(b *span.Batch, v span.Value) uint16 {
	k := &f.known[v.Number()]
	if k.key == 0 {
		hash := KeyOf(b.Pair(v).KeyHash)
		n := f.numbers.Find(uint64(hash))
		if n == 0 && len(f.keys) < mostLearnt {
			n, f.keys = f.numbers.Add(uint64(hash), uint32(len(f.keys))), append(f.keys, key{Key: hash})
		}
		k.key = uint16(n) + 1
	}
	return k.key - 1
}

// describe lists the shared attributes of a form. Most forms have the same as many others, and so share a list that stays in the cache.
func (f *Finder) describe(b *span.Batch, number uint32) {
	if len(f.attrs) == 0 {
		f.lists.Reset(0)
	}
	from, variable, hash := uint32(len(f.attrs)), uint16(0), uint64(0)
	for _, v := range b.Form(number) {
		a := attr{value: v, key: f.keyOf(b, v)}
		if v.Opaque() {
			variable++
			a.variable = variable
		}
		if f.keys[a.key].shared {
			f.attrs, hash = append(f.attrs, a), stitch.Mix(hash+uint64(a.value)<<32+uint64(a.variable)<<16+uint64(a.key))
		}
	}
	n := uint32(len(f.attrs)) - from
	f.attrs, from = reuse.ShareTail(f.attrs, int(from), hash, &f.lists)
	f.forms[number] = form{from, from + n, f.generation}
}

// Find returns a piece's changes, which are valid until the next call. piece has the places
// of its spans in preorder, and size gives that of a span's subtree.
func (f *Finder) Find(b *span.Batch, spans []span.Skeleton, piece []int32, size func(int32) uint32) Logged {
	f.logged = f.logged[:0]
	end := uint32(len(piece))
	for at, i := range piece {
		s, place := &spans[i], uint32(at)
		variables, form := b.Variables[s.First:], &f.forms[s.Form]
		if f.restore(place); form.generation != f.generation {
			f.describe(b, s.Form)
		}
		if v := variables[0].Value(); v != f.resource.value {
			f.change(&f.resource, Resources, v, f.know(b, Resources, 0, v), place, place+size(i))
		}
		for _, a := range f.attrs[form.from:form.to] {
			k, v := &f.keys[a.key], a.value
			if v.Opaque() {
				if v = variables[a.variable].Value(); variables[a.variable].Opaque() {
					continue
				}
			}
			switch k.held.value {
			case v:
			case 0: // it goes on the top, so that the span's siblings need none
				f.change(&k.held, k.Key, v, f.know(b, k.Key, a.value, v), 0, end)
			default:
				f.change(&k.held, k.Key, v, f.know(b, k.Key, a.value, v), place, place+size(i))
			}
		}
	}
	f.restore(end)
	for _, held := range f.onTop {
		*held = holding{}
	}
	f.onTop = f.onTop[:0]
	return Logged{f.logged, f.glossary}
}

// change gives a value to the spans from one place up to another.
func (f *Finder) change(held *holding, key Key, v span.Value, k known, from, to uint32) {
	if k.code == codeNone || k.hash == held.hash {
		return
	}
	if from == 0 {
		f.onTop = append(f.onTop, held)
	} else {
		f.undo = append(f.undo, former{held, *held, to})
	}
	*held, f.logged = holding{v, k.hash}, appendChange(f.logged, from, key, k)
}

// restore undoes the changes that end before a place.
func (f *Finder) restore(place uint32) {
	for n := len(f.undo); n > 0 && f.undo[n-1].from <= place; n-- {
		*f.undo[n-1].held, f.undo = f.undo[n-1].value, f.undo[:n-1]
	}
}
