package values

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
)

// order is the tuple of each place of a factor, band by band. Each takes as few bytes as the last tuple does.
// An empty one says that the trees have all of the factor's values, so that each span's tuple is read from its tree.
type order = []byte

func (f *factor) tupleBytes() int { return (bits.Len(uint(len(f.counts)-1)) + 7) / 8 }

func (f *factor) tupleOf(o order, place uint32) (tuple int32) {
	size := f.tupleBytes()
	for i, b := range o[int(place)*size:][:size] {
		tuple |= int32(b) << (8 * i)
	}
	return tuple
}

// Arranged returns a Table that assigns by what Arrange returned.
func (t *Table) Arranged(arrangement []byte) (*Table, error) {
	arranged, in := *t, codec.NewReader(arrangement)
	arranged.orders = map[*factor]order{}
	for in.Len() > 0 {
		class, at, tuples := in.Uvarint(), in.Uvarint(), in.Bytes()
		if class >= uint64(len(t.classes)) || at >= uint64(len(t.classes[class].factors)) {
			in.Fail("an order of tuples without a factor")
			break
		}
		arranged.orders[&t.classes[class].factors[at]] = tuples
	}
	return &arranged, in.Err()
}

// Arrangement is what the center works out from a table and all trees, so that any one tree can be given its values alone.
type Arrangement struct {
	Tuples  []byte // for Arranged
	Aims    []byte // for ReadAims
	Derived []byte // for Restore
}

// Arrange finds the factors whose tuples the trees decide. Most of those have only shared values, and need nothing more. In the others,
// shared values are counted together with a span's own, or by period, or some spans lack them. There it gives each place a tuple.
//
// It takes a service's block, which may lack its derived counts. It calls use with the table and the result, which are valid only during that call.
func Arrange(block []byte, d Dialect, words *Words, trees Trees, use func(*Table, Arrangement)) error {
	a, room := arrangers.Get(), Rooms.Get()
	defer arrangers.Put(a)
	defer Rooms.Put(room)
	defer a.end()
	all := &a.made
	*all = Arrangement{Tuples: all.Tuples[:0], Aims: all.Aims[:0]}
	t, err := room.Decode(block, d, words, nil)
	if errors.Is(err, ErrLeftOut) {
		t, all.Derived, err = a.derive(room, block, words, trees)
	} else if err == nil && !t.partial {
		a.begin(t, &room.arena, trees.Sets)
	}
	if err != nil {
		return err
	}
	if !t.partial { // or its tuples are not those of the spans that get them
		a.arrangeClasses(t, trees)
	}
	use(t, *all)
	return nil
}

func (a *arranger) arrangeClasses(t *Table, trees Trees) {
	all := &a.made
	a.draws = 0 // so that a model always gets the same query index
	for number, occupants := range trees.Occupants {
		const mostFlat = 64 // for each span of a tree. Past that the class is not worth its memory
		c := &t.classes[number]
		if !c.varies || int(c.spans()) > mostFlat*len(occupants) {
			continue
		}
		a.turnTo(occupants[:min(len(occupants), int(c.spans()))])
		a.factors, a.places = a.factors[:0], a.places[:0]
		put := func(f *factor, assigned []int32) {
			at := 0
			for &c.factors[at] != f {
				at++
			}
			all.Tuples = codec.AppendBytes(binary.AppendUvarint(binary.AppendUvarint(all.Tuples, uint64(number)), uint64(at)), a.order(f, assigned))
		}
		for i := range c.factors {
			if assigned, final := a.assign(t, c, &c.factors[i]); final {
				put(&c.factors[i], assigned)
			}
		}
		if a.aim(t, c, a.occupants) {
			a.findPlaces(c)
			all.Aims = a.appendAims(binary.AppendUvarint(all.Aims, uint64(number)), a.places)
		}
		for _, f := range a.factors {
			put(f.factor, f.tuples)
		}
	}
}

// assign returns the tuple of each place of a factor, or none if the trees have them all. That is not final
// if the trees say nothing about the factor, or if it has quotas and so goes to the aimer.
func (a *arranger) assign(t *Table, c *Class, f *factor) (assigned []int32, final bool) {
	if a.isShared(c, f) {
		if f.quotas != nil {
			a.findSubsets(t, f, a.add(f, len(a.occupants)).subsets)
		}
		return nil, f.quotas == nil
	}
	led, ok := a.arrange(t, c, f)
	if !ok || f.quotas == nil {
		return a.assigned, ok
	}
	added := a.add(f, len(a.occupants))
	added.tuples, added.led = append(added.tuples, a.assigned...), led
	for i := range added.subsets {
		added.subsets[i] = uint16(a.subsets[a.assigned[i]])
	}
	return nil, false
}

// order encodes a factor's tuples, given that of each place.
func (a *arranger) order(f *factor, assigned []int32) order {
	size := f.tupleBytes()
	a.encoded = reuse.Resize(a.encoded, size*len(assigned))
	for i, tuple := range assigned {
		for j := range size {
			a.encoded[int(a.places[i].number)*size+j] = byte(tuple >> (8 * j))
		}
	}
	return a.encoded
}

// isShared reports whether the trees' values make exactly a factor's tuples.
func (a *arranger) isShared(c *Class, f *factor) bool {
	if len(a.occupants) != int(c.spans()) || slices.ContainsFunc(f.columns, func(column int) bool { return a.shared>>column&1 == 0 }) {
		return false
	}
	if a.table.derived && f.periods == 0 && f.leading(c.derived) == len(f.columns) {
		return true
	}
	a.counter.room.Reset()
	counted := a.count(f.columns)
	return slices.Equal(counted.counts, f.counts) && slices.Equal(counted.values, f.values)
}

// findSubsets gives each occupant its subset of a factor that isShared.
func (a *arranger) findSubsets(t *Table, f *factor, subsets []uint16) {
	clear(subsets)
	for _, column := range f.columns {
		causes := t.columns[column].causes
		for i, v := range a.column(column) {
			subsets[i] |= causes[v]
		}
	}
	for p := range f.subsets {
		a.subsetOf[f.subsets[p].causes] = uint16(p)
	}
	for i, causes := range subsets {
		subsets[i] = a.subsetOf[causes]
	}
}

// place is a span of the class at hand. The occupants come first, and then the flat spans.
type place struct {
	number uint32 // in an order
	band   uint8
	moment Moment
	sure   bool
}

func (a *arranger) findPlaces(c *Class) {
	if len(a.places) > 0 {
		return
	}
	a.firsts, a.free = a.firsts[:0], a.free[:0]
	for i, first := 0, uint32(0); i < len(c.bands); i++ {
		a.firsts, a.free, first = append(a.firsts, first), append(a.free, c.bands[i].n), first+c.bands[i].n
	}
	o, firsts, free := Occupant{}, a.firsts, a.free
	a.places = reuse.Resize(a.places, int(c.spans()))
	for i := range a.places {
		if o.Moment, o.Flags = NoMoment, Sure; i < len(a.occupants) {
			o = a.occupants[i]
		}
		for free[o.Band] == 0 {
			o.Band = uint8((int(o.Band) + 1) % len(c.bands))
		}
		a.places[i] = place{firsts[o.Band], o.Band, o.Moment, o.Flags&Sure != 0}
		firsts[o.Band]++
		free[o.Band]--
	}
}

var arrangers reuse.Pool[arranger]

// arranger is the memory of Arrange.
type arranger struct {
	treeReader
	aimer
	balancer
	subsetOf [1 << maxCauses]uint16
	made     Arrangement

	// Of the class at hand.
	places       []place
	firsts, free []uint32 // by band

	// Of the factor at hand.
	encoded       order
	assigned      []int32  // by place
	open          []int32  // the places that have no tuple yet
	wished, shown []uint64 // by place and by tuple: a bit for each of the factor's columns in which it has a value
	left          []uint32 // by tuple
	subsets       []int32  // by tuple; all 0 without quotas
	byPeriod      bool     // a place takes only a tuple of its period
	quotas, inAll []uint32 // what is left of each subset in each band, and in all

	// Of the round at hand.
	faces   reuse.Numbers // each one's first heap
	heaps   []heap        // from 1
	heapOf  []uint32      // by tuple
	stacked []int32
	draws   uint64
}

// heap is the tuples that are left with one face and one subset.
type heap struct {
	subset     int32
	next       uint32 // the same face's in another subset
	from, left uint32 // in arranger.stacked
}

// arrange assigns a factor's tuples, unless no place has a wish for any of its columns. It returns a bit for each column that the trees have.
func (a *arranger) arrange(t *Table, c *Class, f *factor) (led uint64, ok bool) {
	for j, column := range f.columns {
		led |= uint64(bit(a.shared>>column&1 == 1 && a.leads(f, j))) << j
	}
	if led == 0 && f.periods == 0 || len(f.counts) < 2 {
		return 0, false
	}
	a.findPlaces(c)
	a.wished = reuse.Zeroed(a.wished, len(a.places))
	for j, column := range f.columns {
		for i := 0; led>>j&1 == 1 && i < len(a.occupants); i++ {
			a.wished[i] |= uint64(bit(a.values[column][i] != absent)) << j
		}
	}
	a.beginFactor(t, f, led)
	// A span inherits a shared value whether it had the key or not, so a tuple that lacks the key does not contradict it.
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
	for rest := led; rest != 0; rest &= rest - 1 {
		a.round(f, rest&-rest, func(wished uint64) bool { return wished&rest&-rest != 0 }, all)
	}
	a.round(f, 0, all, all)
	a.byPeriod = false
	if a.round(f, 0, all, all); f.quotas != nil {
		a.keepQuotas(f, led)
	}
	return led, true
}

// leads reports whether trees have one of a factor's columns for more than a few of the spans that have its key.
// A shard may take any key for a shared one for a while. But a few guesses count, as only spans at a cut have any.
func (a *arranger) leads(f *factor, j int) bool {
	var given, had uint64
	for _, v := range a.column(f.columns[j]) {
		given += uint64(min(v, 1))
	}
	for tuple, n := range f.counts {
		had += uint64(n * min(f.tuple(tuple)[j], 1))
	}
	return 8*given > had || given > 0 && (a.table.columns[f.columns[j]].doubtful || a.table.plain)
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

func (a *arranger) beginFactor(t *Table, f *factor, led uint64) {
	a.byPeriod = f.periods != 0
	a.assigned, a.open = reuse.Resize(a.assigned, len(a.places)), a.open[:0]
	for _, sure := range [...]bool{true, false} {
		for i := range a.places {
			if a.places[i].sure == sure {
				a.open = append(a.open, int32(i))
			}
		}
	}
	a.left, a.shown, a.subsets = append(a.left[:0], f.counts...), reuse.Zeroed(a.shown, len(f.counts)), reuse.Zeroed(a.subsets, len(f.counts))
	for tuple := range a.shown {
		for j, v := range f.tuple(tuple) {
			a.shown[tuple] |= uint64(bit(v != absent)) << j & led
		}
	}
	a.quotas, a.inAll = append(a.quotas[:0], f.quotas...), a.inAll[:0]
	if f.quotas == nil {
		return
	}
	for _, p := range f.subsets {
		a.inAll = append(a.inAll, p.spans)
	}
	for tuple := range a.subsets {
		a.subsets[tuple] = int32(findSubset(f.subsets, t.causesOf(f, tuple)))
	}
}

// face returns a hash of a period and some columns' values.
func face(period int, columns uint64, value func(j int) uint32) uint64 {
	hash := uint64(period) << 32
	for ; columns != 0; columns &= columns - 1 {
		hash = stitch.Mix(hash + uint64(value(bits.TrailingZeros64(columns))))
	}
	return hash
}

// round gives the open places that pass one test tuples that pass another, and have their wishes in some columns.
func (a *arranger) round(f *factor, columns uint64, places, tuples func(uint64) bool) {
	if !slices.ContainsFunc(a.open, func(place int32) bool { return places(a.wished[place]) }) {
		return
	}
	a.stack(f, columns, tuples)
	// Those that only one subset can serve go first. A place that is then left takes its wish though no such tuple is due; see keepQuotas.
	for pass := range 2 + bit(f.quotas != nil) {
		a.open = slices.DeleteFunc(a.open, func(place int32) bool {
			if !places(a.wished[place]) || a.byPeriod && a.places[place].moment == NoMoment {
				return false
			}
			first := a.faces.Find(face(f.periods.of(a.places[place].moment)*bit(a.byPeriod), columns, func(j int) uint32 { return a.values[f.columns[j]][place] }))
			return first != 0 && (pass > 0 || a.heaps[first].next == 0) && a.serve(place, first, f.quotas != nil && pass < 2)
		})
	}
}

// stack puts the tuples that are left and pass a test in heaps.
func (a *arranger) stack(f *factor, columns uint64, test func(uint64) bool) {
	a.faces.Reset(min(len(a.left), len(a.open)))
	a.heaps, a.heapOf = reuse.Zeroed(a.heaps, 1), reuse.Zeroed(a.heapOf, len(a.left))
	for tuple, n := range a.left {
		if n == 0 || !test(a.shown[tuple]) {
			continue
		}
		next := uint32(len(a.heaps))
		at := a.faces.Add(face(f.periodOf(tuple)*bit(a.byPeriod), columns, func(j int) uint32 { return f.tuple(tuple)[j] }), next)
		for ; at != next && a.heaps[at].subset != a.subsets[tuple]; at = a.heaps[at].next {
			a.heaps[at].next = cmp.Or(a.heaps[at].next, next)
		}
		if at == next {
			a.heaps = append(a.heaps, heap{subset: a.subsets[tuple]})
		}
		a.heapOf[tuple], a.heaps[at].from = at, a.heaps[at].from+n
	}
	var all uint32
	for i := range a.heaps {
		a.heaps[i].from, all = all, all+a.heaps[i].from
	}
	a.stacked = reuse.Resize(a.stacked, int(all))
	for tuple, at := range a.heapOf {
		for n, h := a.left[tuple], &a.heaps[at]; at != 0 && n > 0; n-- {
			a.stacked[h.from+h.left], h.left = int32(tuple), h.left+1
		}
	}
}

// serve draws a tuple for a place from the likeliest of a face's heaps, and reports whether any had one.
// With byQuota, a place that is sure of its band takes only a tuple that is due there.
func (a *arranger) serve(place int32, first uint32, byQuota bool) bool {
	var quotas []uint32
	slack := 0.0
	if !a.places[place].sure { // its aim may yet take it to a band where its tuple is due
		slack = 1e-6
	}
	if byQuota {
		quotas = a.quotas[int(a.places[place].band)*len(a.inAll):]
	}
	var best *heap
	for at, most := first, 0.0; at != 0; at = a.heaps[at].next {
		h := &a.heaps[at]
		odds := float64(h.left)
		if quotas != nil {
			odds *= (float64(quotas[h.subset]) + slack) / float64(max(a.inAll[h.subset], 1))
		}
		if odds > most {
			best, most = h, odds
		}
	}
	if best == nil {
		return false
	}
	a.draws++
	tuples := a.stacked[best.from:][:best.left]
	drawn := &tuples[stitch.Mix(a.draws)>>32*uint64(len(tuples))>>32]
	a.assigned[place], *drawn = *drawn, tuples[len(tuples)-1]
	best.left--
	if quotas != nil && quotas[best.subset] > 0 {
		quotas[best.subset]--
		a.inAll[best.subset]--
	}
	a.left[a.assigned[place]]--
	return true
}
