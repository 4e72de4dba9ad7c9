package values

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
	"tracefold/internal/model/trait"
)

// order is the card of each place of a factor, band by band, where traits have decided it. Each takes as few bytes as the last card does.
type order []byte

func (f *factor) tupleBytes() int { return (bits.Len(uint(len(f.counts)-1)) + 7) / 8 }

func (f *factor) tupleOf(o order, place uint32) (card int32) {
	size := f.tupleBytes()
	for i, b := range o[int(place)*size:][:size] {
		card |= int32(b) << (8 * i)
	}
	return card
}

// Arranged returns a Table that deals by what Arrange returned.
func (t *Table) Arranged(arrangement []byte) (*Table, error) {
	arranged, in := *t, codec.NewReader(arrangement)
	arranged.orders = map[*factor]order{}
	for in.Len() > 0 {
		class, at, cards := in.Uvarint(), in.Uvarint(), in.Bytes()
		if class >= uint64(len(t.classes)) || at >= uint64(len(t.classes[class].factors)) {
			in.Fail("an order of cards without a factor")
			break
		}
		arranged.orders[&t.classes[class].factors[at]] = cards
	}
	return &arranged, in.Err()
}

// Arrange gives each place a card that has its span's traits, as far as the counts and quotas allow. If the traits are
// true, that is nearly always. places has each one's scope, by Layout.FirstBand and ordinal. Any may be missing.
func (t *Table) Arrange(scopes *trait.Scopes, places [][]trait.Scope) (arrangement []byte) {
	if t.partial { // its cards are not those of the spans that get them
		return nil
	}
	a := arrangers.Get()
	defer arrangers.Put(a)
	a.index(t)
	for number := range t.classes {
		c := &t.classes[number]
		if !a.readWishes(c, scopes, places[c.before:][:len(c.bands)]) {
			continue
		}
		for i := range c.factors {
			if f := &c.factors[i]; a.arrange(t, c, f) {
				size := f.tupleBytes()
				for _, n := range [...]int{number, i, size * len(a.assigned)} {
					arrangement = binary.AppendUvarint(arrangement, uint64(n))
				}
				for _, card := range a.assigned {
					arrangement = binary.LittleEndian.AppendUint32(arrangement, uint32(card))[:len(arrangement)+size]
				}
			}
		}
	}
	return arrangement
}

var arrangers reuse.Pool[arranger]

// arranger is the memory of Arrange.
type arranger struct {
	numbers reuse.Numbers // by trait: its place in known, plus one
	known   []fixed
	traits  []trait.Value

	// Of the class at hand, by place.
	wishes [maxColumns][]uint32 // by column: the value, or absent. Empty if no place has one
	bands  []uint16

	// Of the factor at hand.
	assigned      []int32  // by place
	open          []int32  // the places that have no card yet
	wished, shown []uint64 // by place and by card: a bit for each of the factor's columns in which it has a value
	left          []uint32 // by card
	subsets       []int32  // by card; all 0 without quotas
	quotas, inAll []uint32 // what is left of each pile in each band, and in all

	// Of the round at hand.
	faces   reuse.Numbers // each one's first heap
	heaps   []heap        // from 1
	heapOf  []uint32      // by card
	stacked []int32
	draws   uint64
}

// heap is the tuples that are left with one face and one subset.
type heap struct {
	subset     int32
	next       uint32 // the same face's in another subset
	from, left uint32 // in arranger.stacked
}

func (a *arranger) index(t *Table) {
	a.numbers.Reset(len(t.pairs))
	a.known, a.draws = a.known[:0], 0
	for column := range t.columns {
		for v, hash := range t.columns[column].hashes {
			if v != absent && (column == resourceColumn || column >= bundles) {
				a.known = append(a.known, fixed{column, uint32(v)})
				a.numbers.Add(uint64(trait.ValueOf(hash)), uint32(len(a.known)))
			}
		}
	}
}

// readWishes finds the values that a class's places should have, and reports whether there are any.
func (a *arranger) readWishes(c *Class, scopes *trait.Scopes, places [][]trait.Scope) (some bool) {
	const mostFlat = 64 // for each span of a tree. Past that the class is not worth its memory
	var varies uint64
	for _, f := range c.factors {
		for _, column := range f.columns {
			varies, a.wishes[column] = varies|1<<column, a.wishes[column][:0]
		}
	}
	inTrees, n := 0, int(c.spans())
	for _, list := range places {
		inTrees += len(list)
	}
	if varies == 0 || n > mostFlat*inTrees {
		return false
	}
	a.bands = a.bands[:0]
	for band, b := range c.bands {
		for ordinal, scope := range places[band][:min(len(places[band]), int(b.n))] {
			a.traits = scopes.Append(a.traits[:0], scope)
			for _, value := range slices.Backward(a.traits) { // so that the nearest wins
				if at := a.numbers.Find(uint64(value)); at > 0 && varies>>a.known[at-1].column&1 == 1 {
					wishes := &a.wishes[a.known[at-1].column]
					if some = true; len(*wishes) == 0 {
						*wishes = reuse.Zeroed(*wishes, n)
					}
					(*wishes)[len(a.bands)+ordinal] = a.known[at-1].value
				}
			}
		}
		for range b.n {
			a.bands = append(a.bands, uint16(band))
		}
	}
	return some
}

// arrange deals a factor's cards, unless no place has a wish for any of its columns.
func (a *arranger) arrange(t *Table, c *Class, f *factor) bool {
	var led uint64
	a.wished = reuse.Zeroed(a.wished, len(a.bands))
	for j, column := range f.columns {
		led |= uint64(bit(len(a.wishes[column]) > 0)) << j
		for place, v := range a.wishes[column] {
			a.wished[place] |= uint64(bit(v != absent)) << j
		}
	}
	if led == 0 || len(f.counts) < 2 {
		return false
	}
	a.begin(t, c, f, led)
	// A span inherits a trait whether it had the key or not, so a card that lacks the key does not contradict it.
	type meeting struct{ wished, shown uint64 }
	var meetings []meeting
	shown := kindsOf(a.shown)
	for _, wished := range kindsOf(a.wished) {
		for i := 0; wished != 0 && i < len(shown); i++ {
			meetings = append(meetings, meeting{wished, shown[i]})
		}
	}
	slices.SortStableFunc(meetings, func(x, y meeting) int {
		return cmp.Or(bits.OnesCount64(y.wished&y.shown)-bits.OnesCount64(x.wished&x.shown), bits.OnesCount64(x.wished^x.shown)-bits.OnesCount64(y.wished^y.shown))
	})
	for _, m := range meetings {
		a.round(f, m.wished&m.shown, func(wished uint64) bool { return wished == m.wished }, func(shown uint64) bool { return shown == m.shown })
	}
	all := func(uint64) bool { return true }
	for ; led != 0; led &= led - 1 {
		a.round(f, led&-led, func(wished uint64) bool { return wished&led&-led != 0 }, all)
	}
	a.round(f, 0, all, all)
	return true
}

// kindsOf returns the first few distinct sets of columns.
func kindsOf(sets []uint64) (kinds []uint64) {
	const most = 12
	for i := 0; i < len(sets) && len(kinds) < most; i++ {
		if !slices.Contains(kinds, sets[i]) {
			kinds = append(kinds, sets[i])
		}
	}
	return kinds
}

func (a *arranger) begin(t *Table, c *Class, f *factor, led uint64) {
	a.assigned, a.open = reuse.Resize(a.assigned, len(a.bands)), reuse.Resize(a.open, len(a.bands))
	for place := range a.open {
		a.open[place] = int32(place)
	}
	a.left, a.shown, a.subsets = append(a.left[:0], f.counts...), reuse.Zeroed(a.shown, len(f.counts)), reuse.Zeroed(a.subsets, len(f.counts))
	for card := range a.shown {
		for j, v := range f.tuple(card) {
			a.shown[card] |= uint64(bit(v != absent)) << j & led
		}
	}
	a.quotas, a.inAll = append(a.quotas[:0], f.quotas...), a.inAll[:0]
	if f.quotas == nil {
		for _, b := range c.bands {
			a.quotas = append(a.quotas, b.n)
		}
		a.inAll = append(a.inAll, c.spans())
		return
	}
	for _, p := range f.subsets {
		a.inAll = append(a.inAll, p.spans)
	}
	for card := range a.subsets {
		a.subsets[card] = int32(findSubset(f.subsets, t.causesOf(f, card)))
	}
}

// face returns a hash of some columns' values.
func face(columns uint64, value func(j int) uint32) (hash uint64) {
	for ; columns != 0; columns &= columns - 1 {
		hash = stitch.Mix(hash + uint64(value(bits.TrailingZeros64(columns))))
	}
	return hash
}

// round gives the open places that pass one test cards that pass another, and have their wishes in some columns.
func (a *arranger) round(f *factor, columns uint64, places, cards func(uint64) bool) {
	if !slices.ContainsFunc(a.open, func(place int32) bool { return places(a.wished[place]) }) {
		return
	}
	a.stack(f, columns, cards)
	for _, choosy := range [...]bool{false, true} { // those that only one pile can serve go first
		a.open = slices.DeleteFunc(a.open, func(place int32) bool {
			if !places(a.wished[place]) {
				return false
			}
			first := a.faces.Find(face(columns, func(j int) uint32 { return a.wishes[f.columns[j]][place] }))
			return first != 0 && choosy == (a.heaps[first].next != 0) && a.serve(place, first)
		})
	}
}

// stack puts the cards that are left and pass a test in heaps.
func (a *arranger) stack(f *factor, columns uint64, test func(uint64) bool) {
	a.faces.Reset(min(len(a.left), len(a.open)))
	a.heaps, a.heapOf = reuse.Zeroed(a.heaps, 1), reuse.Zeroed(a.heapOf, len(a.left))
	for card, n := range a.left {
		if n == 0 || !test(a.shown[card]) {
			continue
		}
		next := uint32(len(a.heaps))
		at := a.faces.Add(face(columns, func(j int) uint32 { return f.tuple(card)[j] }), next)
		for ; at != next && a.heaps[at].subset != a.subsets[card]; at = a.heaps[at].next {
			a.heaps[at].next = cmp.Or(a.heaps[at].next, next)
		}
		if at == next {
			a.heaps = append(a.heaps, heap{subset: a.subsets[card]})
		}
		a.heapOf[card], a.heaps[at].from = at, a.heaps[at].from+n
	}
	var all uint32
	for i := range a.heaps {
		a.heaps[i].from, all = all, all+a.heaps[i].from
	}
	a.stacked = reuse.Resize(a.stacked, int(all))
	for card, at := range a.heapOf {
		for n, h := a.left[card], &a.heaps[at]; at != 0 && n > 0; n-- {
			a.stacked[h.from+h.left], h.left = int32(card), h.left+1
		}
	}
}

// serve draws a card for a place from the likeliest of a face's heaps, and reports whether any had one for its band.
func (a *arranger) serve(place int32, first uint32) bool {
	quotas := a.quotas[int(a.bands[place])*len(a.inAll):]
	var best *heap
	for at, most := first, 0.0; at != 0; at = a.heaps[at].next {
		h := &a.heaps[at]
		if odds := float64(h.left) * float64(quotas[h.subset]) / float64(max(a.inAll[h.subset], 1)); odds > most {
			best, most = h, odds
		}
	}
	if best == nil {
		return false
	}
	a.draws++
	cards := a.stacked[best.from:][:best.left]
	drawn := &cards[stitch.Mix(a.draws)>>32*uint64(len(cards))>>32]
	a.assigned[place], *drawn = *drawn, cards[len(cards)-1]
	best.left--
	quotas[best.subset]--
	a.inAll[best.subset]--
	a.left[a.assigned[place]]--
	return true
}
