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
	sharing    int      // how many are shared
	generation uint32   // it rises whenever those change, or a key is first tested
	cutKeys    []uint16 // those that were untested at some cut
	learner

	// Of the window.
	glossary   []byte // see appendChange
	allowances [cuts]allowance

	// Of the catalog at hand.
	epoch uint64
	forms []form
	attrs []attr
	lists reuse.Numbers // by a hash of a form's attrs: where they begin, plus one
	known []known       // by a value's number

	// Of the piece at hand.
	resource        holding
	undo            []former
	onTop           []*holding // what holds for all of it
	logged, guesses []byte
}

const mostLearnt = 1 << 13

type key struct {
	Key
	held holding // by the span at hand, or by the nearest above it that has the key
	// Once Shares has said that a key is shared, it stays so until the window ends.
	shared, seems, relied bool
	measures              bool  // its values are sizes or times
	cut                   bool  // it is in Finder.cutKeys
	digests               int32 // in this window's changes
	evidence
}

// form says where in Finder.attrs the shared attributes of a span.Form are. Its untested ones follow them.
type form struct {
	from, generation uint32
	shared, untested uint16
}

// attr is an attribute of a form.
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
	if f.examined, f.glossary, f.known, f.allowances = 0, nil, f.known[:0], [cuts]allowance{}; len(f.keys) == mostLearnt {
		*f = Finder{}
	}
	for i := range f.keys {
		f.keys[i].relied, f.keys[i].digests = false, 0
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
	}
	f.known = reuse.Extend(f.known, b.Values())
	f.forms = reuse.Extend(f.forms, b.Forms())
}

// Prefetch begins to load what Find will need for spans, given the numbers of their forms and resources. It follows Begin.
func (f *Finder) Prefetch(forms, resources []uint32) {
	prefetch.Each(f.forms, forms)
	prefetch.Each(f.known, resources)
}

// keyOf returns the place in f.keys of the key of one of a form's attributes.
func (f *Finder) keyOf(b *span.Batch, v span.Value) uint16 {
	k := &f.known[v.Number()]
	if k.key == 0 {
		p := b.Pair(v)
		hash := KeyOf(p.KeyHash)
		n := f.numbers.Find(uint64(hash))
		if n == 0 && len(f.keys) < mostLearnt {
			n, f.keys = f.numbers.Add(uint64(hash), uint32(len(f.keys))), append(f.keys, key{Key: hash, measures: (p.Type == span.TypeInt || p.Type == span.TypeDouble) && span.Measures(p.Key)})
		}
		k.key = uint16(n) + 1
	}
	return k.key - 1
}

// redescribe has every form described again, as some key's state has changed.
func (f *Finder) redescribe() { f.generation, f.attrs = f.generation+1, f.attrs[:0] }

// describe lists the shared and the untested attributes of a span's form. Most forms have the same as many others, and so share a list that stays in the cache.
func (f *Finder) describe(b *span.Batch, s *span.Skeleton) {
	if len(f.attrs) == 0 {
		f.lists.Reset(0)
	}
	from, untested, hash := len(f.attrs), make([]attr, 0, MaxKeys), uint64(0)
	f.each(b, s, func(a attr, _ span.Variable) {
		switch k := &f.keys[a.key]; {
		case k.shared:
			f.attrs = append(f.attrs, a)
		case !k.tested && len(untested) < MaxKeys:
			untested = append(untested, a)
		}
	})
	described := form{generation: f.generation, shared: uint16(len(f.attrs) - from), untested: uint16(len(untested))}
	f.attrs = append(f.attrs, untested...)
	for _, a := range f.attrs[from:] {
		hash = stitch.Mix(hash + uint64(a.value)<<32 + uint64(a.variable)<<16 + uint64(a.key))
	}
	f.attrs, described.from = reuse.ShareTail(f.attrs, from, hash, &f.lists)
	f.forms[s.Form] = described
}

// Piece is a tree of spans that are fitted together.
type Piece struct {
	Spans []span.Skeleton // of its whole trace
	Order []int32         // the places of its own, in preorder
	// Size returns that of a span's subtree, and Awaits whether it makes a call whose callee may be in another piece.
	Size   func(int32) uint32
	Awaits func(int32) bool
	// MayGuess says that the log has room for guesses.
	MayGuess bool
}

// Find returns a piece's changes, which are valid until the next call.
func (f *Finder) Find(b *span.Batch, p *Piece) Logged {
	f.logged, f.guesses = f.logged[:0], f.guesses[:0]
	end := uint32(len(p.Order))
	for at, i := range p.Order {
		s, place := &p.Spans[i], uint32(at)
		variables, form := b.Variables[s.First:], &f.forms[s.Form]
		if f.restore(place); form.generation != f.generation {
			f.describe(b, s)
		}
		if v := variables[0].Value(); v != f.resource.value {
			f.change(&f.resource, Resources, v, f.know(b, Resources, 0, v), place, place+p.Size(i))
		}
		for _, a := range f.attrs[form.from:][:form.shared] {
			k, v := &f.keys[a.key], a.value
			var value known
			switch variable := variables[a.variable]; {
			case v.Opaque() && variable.Opaque():
				if value = k.digest(b, variable); value.hash == 0 {
					continue
				}
			case v.Opaque():
				v = variable.Value()
				fallthrough
			default:
				if v == k.held.value {
					continue
				}
				value = f.know(b, k.Key, a.value, v)
			}
			if k.held.value == 0 { // it goes on the top, so that the span's siblings need none
				f.change(&k.held, k.Key, v, value, 0, end)
			} else {
				f.change(&k.held, k.Key, v, value, place, place+p.Size(i))
			}
		}
		if form.untested > 0 {
			f.guessAt(b, p, place, f.attrs[form.from+uint32(form.shared):][:form.untested])
		}
	}
	if top := &p.Spans[p.Order[0]]; end == 1 && top.Parent != 0 && !top.Kind.Serves() && p.MayGuess {
		f.guessCaller(b, top)
	}
	f.restore(end)
	for _, held := range f.onTop {
		*held = holding{}
	}
	if f.onTop = f.onTop[:0]; len(f.guesses) > 0 {
		f.logged = append(append(f.logged, 0, codeGuesses), f.guesses...)
	}
	return Logged{f.logged, f.glossary}
}

// digest returns what is known of a value whose text intake left out, which is nothing unless the key's values recur.
// If they do, the model may have that text from another span.
func (k *key) digest(b *span.Batch, v span.Variable) known {
	const most = 1 << 16 // in a window, since the model keeps few such values and each takes four bytes
	if !k.recurs() || k.digests == most {
		return known{}
	}
	hash := Value(b.Digest(v))
	if hash != k.held.hash {
		k.digests++
	}
	return known{hash: hash, code: codeSpelled}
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
