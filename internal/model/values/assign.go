package values

import (
	"math"
	"math/bits"
	"slices"

	"tracefold/internal/model/shared"
	"tracefold/internal/span"
)

// Recipient is a regenerated span's place in its class.
type Recipient struct {
	Band    int
	Ordinal uint32 // among the class's spans in that band, in the whole model
	Parent  int32  // its parent's recipient in the value set above
}

// Home is what a recipient's span has whichever duration it is assigned. The homes of a value set have the places of its recipients, in another order.
type Home struct {
	Band    int
	Ordinal uint32
	// What its tree gives it.
	Resource shared.Value
	Shared   []shared.Pair
}

// ValueSet is the values of some spans of one class, recipient by recipient.
type ValueSet struct {
	table      *Table
	class      *Class
	tuples     [][]int32 // by factor and recipient
	byChance   []uint64  // by recipient, or nil; see noteChances
	columnBits uint64    // a bit for the hash of each of its columns, once a value set below has asked
}

// Assign returns the tuples that some places have. Of a factor that is arranged, each recipient gets the tuple of its home. Of any
// other, a tuple goes to a recipient whose parent has the same values, wherever it can. homes and above may be nil.
func (t *Table) Assign(class int, recipients []Recipient, homes []Home, above *ValueSet) *ValueSet {
	if class < 0 {
		return &ValueSet{table: t, class: noClass}
	}
	h := &ValueSet{table: t, class: &t.classes[class]}
	h.tuples = make([][]int32, len(h.class.factors))
	room := make([]int32, len(h.tuples)*len(recipients))
	s := dealings.Get().(*dealing)
	defer dealings.Put(s)
	s.firsts = s.firsts[:0]
	for band, first := 0, uint32(0); band < len(h.class.bands); band++ {
		s.firsts, first = append(s.firsts, first), first+h.class.bands[band].n
	}
	for i := range h.tuples {
		f, tuples := &h.class.factors[i], room[i*len(recipients):][:len(recipients)]
		o, arranged := t.orders[f]
		if h.tuples[i] = tuples; arranged && homes != nil {
			for j := range homes {
				if home := &homes[j]; len(o) == 0 {
					tuples[j] = t.sharedTuple(f, home)
				} else {
					tuples[j] = f.tupleOf(o, s.firsts[home.Band]+home.Ordinal%h.class.bands[home.Band].n)
				}
			}
			continue
		}
		if f.quotas == nil && len(o) == 0 {
			for j, recipient := range recipients {
				tuples[j] = f.tupleAt(f.shuffle.of(s.firsts[recipient.Band] + recipient.Ordinal))
			}
		} else {
			d := t.pool(h.class, f)
			for j, recipient := range recipients {
				tuples[j] = d.tuple(recipient.Band, recipient.Ordinal)
			}
		}
		if above != nil && slices.ContainsFunc(tuples, func(tuple int32) bool { return tuple != tuples[0] }) {
			s.follow(h, f, tuples, recipients, above)
		}
	}
	h.noteChances(homes)
	return h
}

var noClass = new(Class)

// tupleAt returns the tuple at a place of a factor without quotas.
func (f *factor) tupleAt(place uint32) int32 {
	p := 0
	for ; place >= f.subsets[p].spans; p++ {
		place -= f.subsets[p].spans
	}
	return f.subsets[p].tupleAt(place)
}

// tupleAt searches without branches, since places are shuffled.
func (p *subset) tupleAt(place uint32) int32 {
	at := 0
	for n := len(p.ends); n > 1; n -= n / 2 {
		at += n / 2 & int((int64(p.ends[at+n/2-1])-int64(place)-1)>>63)
	}
	return p.tuples[at]
}

// pool says which tuple of a factor each place has.
type pool struct {
	*factor
	bands  []band
	lead   *column
	order  order
	shared bool // its order is empty
	// Of the band that was last asked for.
	at       int
	shuffle  shuffle
	before   []uint32 // each subset's spans in earlier bands; without quotas or with an order, those of all
	ofSubset []shuffle
}

func (t *Table) pool(c *Class, f *factor) *pool {
	d := &pool{factor: f, bands: c.bands, lead: &t.columns[f.columns[0]], at: -1}
	if o, arranged := t.orders[f]; len(o) > 0 {
		d.order = o
	} else {
		d.shared = arranged
	}
	for i := 0; i < len(f.subsets) && f.quotas != nil; i++ {
		d.ofSubset = append(d.ofSubset, d.lead.shuffle(f.subsets[i].spans, 1))
	}
	return d
}

func (d *pool) turn(band int) {
	d.at, d.before = band, append(d.before[:0], make([]uint32, len(d.subsets))...)
	for i, b := range d.bands[:band] {
		if d.quotas == nil || d.order != nil {
			d.before[0] += b.n
			continue
		}
		for p, n := range d.band(i) {
			d.before[p] += n
		}
	}
	if d.quotas != nil {
		d.shuffle = d.lead.shuffle(d.bands[band].n, 0)
	}
}

func (d *pool) tuple(band int, ordinal uint32) int32 {
	if band != d.at {
		d.turn(band)
	}
	if d.order != nil {
		return d.tupleOf(d.order, d.before[0]+ordinal%d.bands[band].n)
	}
	if d.quotas == nil {
		return d.tupleAt(d.factor.shuffle.of(d.before[0] + ordinal))
	}
	p, place := 0, d.shuffle.of(ordinal)
	for ; place >= d.band(band)[p]; p++ {
		place -= d.band(band)[p]
	}
	return d.subsets[p].tupleAt(d.ofSubset[p].of(d.before[p] + place))
}

// shuffle is an order of the numbers below n, in which any stretch is spread evenly. Past n it repeats.
type shuffle struct{ n, stride, phase uint32 }

// ratioOf returns a continued fraction with small terms, which is far from any simple ratio.
func ratioOf(salt uint64) (ratio float64) {
	for i := range 10 {
		ratio = 1 / (float64(1+salt>>(6*i)%64%3) + ratio)
	}
	return ratio
}

// shuffle returns one of a column's two shuffles, which are the same in every service.
func (col *column) shuffle(n uint32, which int) shuffle {
	stride := uint64(math.Round(col.ratios[which] * float64(n)))
	for gcd(stride, uint64(n)) != 1 {
		stride++
	}
	phase, _ := bits.Mul64(col.hash<<(32*which), uint64(n))
	return shuffle{n, uint32(stride), uint32(phase)}
}

func (s shuffle) of(i uint32) uint32 {
	return uint32((uint64(i)*uint64(s.stride) + uint64(s.phase)) % uint64(s.n))
}

func gcd(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// Unpaired reports whether some of the set's keys were counted apart, so that a recipient may have values that no real span had together.
func (h *ValueSet) Unpaired() bool { return len(h.class.factors) > 1 }

// AppendDealt appends a hash of each key and value that a recipient has by chance, as other spans of its class have another.
func (h *ValueSet) AppendDealt(dst []uint64, recipient int32) []uint64 {
	for i := range h.class.factors {
		f := &h.class.factors[i]
		for j, column := range f.columns {
			values := h.show(f, j, h.tuples[i])
			dst = append(dst, h.table.columns[column].hash+3*values.at(recipient))
		}
	}
	return dst
}

// Fill gives a span the resource and attributes of a recipient. It appends those to room, and returns that.
// A placeholder is an Opaque pair.
func (h *ValueSet) Fill(recipient int32, s *span.Span, room []span.Attr) []span.Attr {
	t, first := h.table, len(room)
	s.Resource = noResource
	for _, f := range h.class.fixed {
		room = t.give(s, room, f.column, f.value)
	}
	for i := range h.class.factors {
		f := &h.class.factors[i]
		for j, v := range f.tuple(int(h.tuples[i][recipient])) {
			room = t.give(s, room, f.columns[j], v)
		}
	}
	if s.Attrs = nil; len(room) > first {
		s.Attrs = room[first:len(room):len(room)]
	}
	return room
}

func (t *Table) give(s *span.Span, room []span.Attr, column int, value uint32) []span.Attr {
	switch col := &t.columns[column]; {
	case column == resourceColumn:
		s.Resource = t.resources[value]
	case col.only[value] != nil:
		return append(room, span.Attr{Pair: col.only[value]})
	default:
		for _, p := range col.values[value] {
			room = append(room, span.Attr{Pair: t.pairs[p]})
		}
	}
	return room
}

var noResource = span.NewResource(nil)
