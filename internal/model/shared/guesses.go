package shared

import "tracefold/internal/span"

// A shard learns that a key goes with the trace by seeing it on two spans of one trace. If the two are always in different regions,
// no shard ever does, and the key stays untested. So wherever a span's parent or child may be in another piece, a tree also keeps
// the values of untested keys, as guesses. Most guesses serve nothing, so they have a bounded allowance and give way first.
// That needs no flag here: regeneration sees both ends of a cut, and marks the span if a guess was missing there. See values.Disagree.

// The places at which a guess is made. Each has an allowance of its own.
const (
	atCut      = iota // the top of a fragment, or a call that nothing in its piece has answered
	atLoneRoot        // mostly a health check or a cached answer, which has no child anywhere
	cuts
)

// mostGuesses is each allowance, for one shard and window. The ends of a cut take more bytes in a model than its guesses do.
var mostGuesses = [cuts]int32{atCut: 1 << 19, atLoneRoot: 1 << 16}

// allowance counts a window's guesses.
type allowance struct {
	all       int32
	byService [1 << 12]int32
}

// take counts one more, if there is room. Once busy services have had the most, the others get as much again.
func (a *allowance) take(service uint64, most int32) bool {
	own := &a.byService[service%uint64(len(a.byService))]
	if a.all >= most && (*own >= most/8 || a.all >= 2*most) {
		return false
	}
	a.all++
	*own++
	return true
}

// guessAt makes the guesses for a span that has untested keys, if it is at a cut.
func (f *Finder) guessAt(b *span.Batch, p *Piece, place uint32, untested []attr) {
	s, cut := &p.Spans[p.Order[place]], atCut
	switch {
	case place == 0 && s.Parent != 0, p.Awaits(p.Order[place]):
	case len(p.Order) == 1:
		cut = atLoneRoot
	default:
		return
	}
	for _, a := range untested {
		if k := &f.keys[a.key]; !k.cut {
			k.cut, f.cutKeys = true, append(f.cutKeys, a.key)
		}
		if p.MayGuess {
			f.guess(b, a, b.Variables[s.First+uint32(a.variable)], place, s.Service, cut)
		}
	}
}

// guessCaller is for a lone span whose parent is in another piece of its own service, such as a statement that came late.
// Its values cannot be counted by caller as those of its row's other spans are, so its tree keeps those of the tested keys too.
func (f *Finder) guessCaller(b *span.Batch, s *span.Skeleton) {
	f.each(b, s, func(a attr, variable span.Variable) {
		if k := &f.keys[a.key]; k.tested && !k.shared {
			f.guess(b, a, variable, 0, s.Service, atCut)
		}
	})
}

// guess logs an attribute's value, unless its row decides that or the model is unlikely to keep it.
func (f *Finder) guess(b *span.Batch, a attr, variable span.Variable, place uint32, service uint64, cut int) {
	const young = 256 // a key that fewer traces have had may yet vary and recur
	k := &f.keys[a.key]
	if k.measures || k.of >= young && (!k.varies || !k.recurs()) {
		return
	}
	var value known
	switch {
	case !a.value.Opaque():
		value = f.know(b, k.Key, 0, a.value)
	case variable.Opaque():
		value = k.digest(b, variable)
	default:
		value = f.know(b, k.Key, a.value, variable.Value())
	}
	if value.hash != 0 && f.allowances[cut].take(service, mostGuesses[cut]) {
		f.guesses = appendChange(f.guesses, place, k.Key, value)
	}
}

// AppendDoubtful appends the keys that have come at some cut, and are still untested.
func (f *Finder) AppendDoubtful(dst []Key) []Key {
	const most = 256
	for _, number := range f.cutKeys {
		if k := &f.keys[number]; !k.tested && !k.measures && len(dst) < most {
			dst = append(dst, k.Key)
		}
	}
	return dst
}
