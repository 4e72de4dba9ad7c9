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

	// Of this window.
	switched map[keyInService]reason // the keys whose values changed over. Only trees know when their spans ended
	room     [reasons]allowance

	// Of the catalog at hand.
	epoch  uint64
	forms  []uint32      // where each begins in attrs, plus one
	attrs  []uint16      // twice the key's number, plus 1 for a variable
	hashes reuse.Numbers // by span.Value: its Value

	// Of the piece at hand.
	resource use
	undo     []former
	onTop    []*use // what holds for all of it
	changes  []Change
}

const (
	maxKeys = 1 << 13
	// maxDoubtful bounds the changes of a window that may serve nothing: those of an allowance, and those with each key's digests.
	maxDoubtful = 1 << 16
)

// use is a span.Value, or above its bits the Value of a pair of which intake kept only a digest.
type use uint64

type key struct {
	held       use // by the span at hand, or by the nearest above it that has the key
	family     Family
	shared     bool
	switchedIn uint64 // has a bit for each service that Finder.switched has with it, which spares most look-ups
	digests    int    // in this window's changes
	evidence
}

type keyInService struct {
	key     *key
	service uint64
}

// reason says why a key that is not known to go with the trace is kept as a trait. Each has an allowance of its own.
type reason uint8

const (
	nearCut       reason = iota // the other span with the key may be in another piece
	briefRuns                   // its values changed over, but perhaps only because pods with different ones export in turn
	lastingChange               // they changed over, and one of them held for longer than a batch
	reasons
)

func (f *Finder) noteSwitch(k *key, service uint64, why reason) {
	if f.switched == nil {
		f.switched = map[keyInService]reason{}
	}
	k.switchedIn, f.switched[keyInService{k, service}] = k.switchedIn|1<<(service%64), max(why, f.reasonFor(k, service))
}

// reasonFor returns nearCut for a key that has not changed over in a service.
func (f *Finder) reasonFor(k *key, service uint64) reason {
	if k.switchedIn>>(service%64)&1 == 0 {
		return nearCut
	}
	return f.switched[keyInService{k, service}]
}

// allowance counts the guessed changes of one reason. A guess that finds no room sets no flag, since most guesses serve nothing.
type allowance struct {
	all       int32
	byService [1 << 12]int32
}

// take counts one more, if there is room. Once busy services have used up maxDoubtful, the others get as much again.
func (a *allowance) take(service uint64) bool {
	own := &a.byService[service%uint64(len(a.byService))]
	if a.all >= maxDoubtful && (*own >= maxDoubtful/8 || a.all >= 2*maxDoubtful) {
		return false
	}
	a.all++
	*own++
	return true
}

// former is what held before a change, and holds again from some place on.
type former struct {
	held  *use
	value use
	from  uint32
}

// Next readies the Finder for another window.
func (f *Finder) Next() {
	f.window, f.examined, f.switched, f.room = f.window+1, 0, nil, [reasons]allowance{}
	if len(f.keys) == maxKeys {
		*f = Finder{}
	}
	for i := range f.keys {
		f.keys[i].digests, f.keys[i].switchedIn = 0, 0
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
		clear(f.lastOf[:]) // these go by the catalog's numbers of rows
		clear(f.runOf[:])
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

// The keys that each can take.
const (
	sharedKeys   = iota
	untestedKeys // and the shared ones
	varyingKeys  // likewise
	allKeys
)

// each calls fn with a span's values of some keys. A digest counts only if values recur, since the model may then have its text from another span.
func (f *Finder) each(b *span.Batch, s *span.Skeleton, which int, fn func(*key, use)) {
	variable := s.First
	for i, attr := range f.keysOf(b, s.Form) {
		variable += uint32(attr & 1)
		switch k := &f.keys[attr/2]; {
		case !k.shared && f.reasonFor(k, s.Service) == nearCut &&
			(which == sharedKeys || attr < 2 || which == untestedKeys && k.tested || which < allKeys && !k.varies):
		case attr&1 == 0:
			fn(k, use(b.Form(s.Form)[i]))
		case !b.Variables[variable].Opaque():
			fn(k, use(b.Variables[variable].Value()))
		case k.recurs() && k.digests < maxDoubtful:
			fn(k, use(ValueOf(b.Digest(b.Variables[variable])))<<32)
		}
	}
}

// Find returns a piece's changes, in any order and valid until the next call. piece has the places
// of its spans in preorder, and size gives that of a span's subtree. atCut reports whether
// a span's parent or child may be in another piece. A key of that span may go with the trace, though the shard never sees it twice in one.
func (f *Finder) Find(b *span.Batch, spans []span.Skeleton, piece []int32, size func(int32) uint32, atCut func(int32) bool) []Change {
	f.changes = f.changes[:0]
	end := uint32(len(piece))
	for at, i := range piece {
		s, place, which := &spans[i], uint32(at), sharedKeys
		f.restore(place)
		if v := b.Variables[s.First].Value(); use(v) != f.resource && len(b.Resource(v).Attrs) > 0 {
			f.change(b, &f.resource, use(v), Family(s.Service)|1, place, place+size(i))
		}
		if atCut(i) {
			if which = untestedKeys; end == 1 && s.Parent != 0 && !s.Kind.Serves() {
				which = varyingKeys // its row cannot be counted by caller
			}
		}
		f.each(b, s, which, func(k *key, u use) {
			switch {
			case k.held == u, !k.shared && !f.room[f.reasonFor(k, s.Service)].take(s.Service):
				return
			case k.held == 0: // it goes on the top, so that the span's siblings need none
				f.change(b, &k.held, u, k.family, 0, end)
			default:
				f.change(b, &k.held, u, k.family, place, place+size(i))
			}
			k.digests += int(min(u>>32, 1))
			f.changes[len(f.changes)-1].Guessed = !k.shared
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
func (f *Finder) change(b *span.Batch, held *use, u use, family Family, from, to uint32) {
	if from == 0 {
		f.onTop = append(f.onTop, held)
	} else {
		f.undo = append(f.undo, former{held, *held, to})
	}
	*held, f.changes = u, append(f.changes, Change{Place: from, Value: f.value(b, u), Family: family})
}

func (f *Finder) value(b *span.Batch, u use) Value {
	if u>>32 != 0 {
		return Value(u >> 32)
	}
	value := Value(f.hashes.Find(uint64(u)))
	if value == 0 {
		if p := b.Pair(span.Value(u)); p != nil {
			value = ValueOf(p.Hash)
		} else {
			value = ofResource(b.Resource(span.Value(u)))
		}
		f.hashes.Add(uint64(u), uint32(value))
	}
	return value
}

// restore undoes the changes that end before a place.
func (f *Finder) restore(place uint32) {
	for n := len(f.undo); n > 0 && f.undo[n-1].from <= place; n-- {
		*f.undo[n-1].held, f.undo = f.undo[n-1].value, f.undo[:n-1]
	}
}
