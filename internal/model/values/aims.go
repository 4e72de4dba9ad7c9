package values

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
)

// A span that is assigned a tuple by its duration keeps a cause's quotas by itself. But a span whose tree decides its tuple has
// that tuple before it has a duration, so the duration must follow the tuple. For that the center gives the spans with a cause
// an aim: one of the bands in which their cell has durations. The aims are chosen so that the class meets its quotas.
//
// Every aim makes it harder to fit children into their parents, so it asks for as little as it can. Only the edges of a cause's p99
// bind (see mend.go), and only the spans of that cause. Spans of one cell with the same causes may also swap their aims.
// See journal/bugs/H25-aims-miss-a-timing-gate.md.

// aimer is the memory for that. Each duration of a cell has a level, which is numbered as one of
// the cell's occupants is and has that one's Band. So a cell's levels rise in duration.
type aimer struct {
	factors        []aimedFactor
	cells          []aimedCell
	ranked         []int32       // the occupants that are not Sure, those of the slowest trees first
	waiting        []int32       // those of them that stand out, and have no level yet
	waitingIn      []int32       // the cell of each of those
	levels         []int32       // of all cells, the slowest first
	unsorted, next []int32       // see descend
	keys           []uint8       // likewise
	numbers        reuse.Numbers // of the distinct aims
	numbered       []uint16
	holders        []int32 // by level
	mender

	// By occupant.
	cellOf []int32
	causes []uint16 // those in which it differs from the usual span. It needs no aim if there are none
	bands  []uint8
}

type aimedFactor struct {
	*factor
	usual   uint16   // its largest subset, whose spans take the durations that are left
	subsets []uint16 // by occupant
	due     []int32  // by band and subset: the quota, less the spans that are Sure
	strong  []bool   // by subset; see weighSubsets
	owed    []int32  // by subset: what is due in the bands so far, less the aims that were given

	// Unless the trees have all of its values.
	tuples []int32  // by place
	led    uint64   // a bit for each of its columns that they have
	byFace []uint64 // see alike
}

type aimedCell struct {
	first, end int32 // its occupants
	free       int32 // its levels from here on have been given
	inBand     int32 // its free levels in the band at hand
	others     int32 // its occupants that do not stand out, less the levels that have been left for them
}

// add adds a factor with quotas, and returns it for the caller to fill in its subsets.
func (a *aimer) add(f *factor, occupants int) *aimedFactor {
	a.factors = reuse.Resize(slices.Grow(a.factors, 1), len(a.factors)+1)
	added := &a.factors[len(a.factors)-1]
	added.factor, added.usual, added.subsets = f, 0, reuse.Resize(added.subsets, occupants)
	for p := range f.subsets {
		if f.subsets[p].spans > f.subsets[added.usual].spans {
			added.usual = uint16(p)
		}
	}
	added.tuples, added.byFace = added.tuples[:0], added.byFace[:0]
	added.due, added.owed = added.due[:0], reuse.Zeroed(added.owed, len(f.subsets))
	for _, quota := range f.quotas {
		added.due = append(added.due, int32(quota))
	}
	return added
}

// aim gives each occupant a band, for the factors that were added. It reports whether any of them needs an aim.
func (a *aimer) aim(t *Table, c *Class, occupants []Occupant) bool {
	if len(a.factors) == 0 {
		return false
	}
	a.findCells(occupants)
	a.giveByRank(occupants)
	if a.weighSubsets(t, c) {
		a.meetQuotas(occupants, len(c.bands))
	}
	a.mend(t, c, occupants)
	return slices.ContainsFunc(a.ranked, func(i int32) bool { return a.causes[i] != 0 })
}

// An occupant has noBand and a level noHolder until they are matched.
const noBand, noHolder = MaxBands + 1, -1

// findCells fills in the cells, ranked and all that is by occupant or level.
func (a *aimer) findCells(occupants []Occupant) {
	n := len(occupants)
	a.cellOf, a.holders, a.bands, a.causes = reuse.Resize(a.cellOf, n), reuse.Resize(a.holders, n), reuse.Resize(a.bands, n), reuse.Zeroed(a.causes, n)
	a.cells, a.ranked = a.cells[:0], a.ranked[:0]
	for i, o := range occupants {
		for j := range a.factors {
			f := &a.factors[j]
			f.due[int(o.Band)*len(f.owed)+int(f.subsets[i])] -= int32(o.Flags & Sure)
			a.causes[i] |= f.apart(f.subsets[i])
		}
		if o.Flags&Sure != 0 {
			a.bands[i], a.holders[i] = o.Band, int32(i)
			continue
		}
		if o.Flags&FirstOfCell != 0 {
			a.cells = append(a.cells, aimedCell{first: int32(i)})
		}
		a.cells[len(a.cells)-1].end, a.ranked = int32(i+1), append(a.ranked, int32(i))
		a.cellOf[i], a.bands[i], a.holders[i] = int32(len(a.cells)-1), noBand, noHolder
	}
	a.descend(a.ranked, Ranks, func(i int32) uint8 { return occupants[i].Rank })
}

// giveByRank gives each cell's free levels to its occupants that have none, the slower to those of slower trees.
// A tree has one rank in all its cells, so its slow children then have slow parents.
func (a *aimer) giveByRank(occupants []Occupant) {
	for i := range a.cells {
		a.cells[i].free = a.cells[i].end
	}
	for _, i := range a.ranked {
		for c := &a.cells[a.cellOf[i]]; a.bands[i] == noBand; {
			if c.free--; a.holders[c.free] == noHolder {
				a.holders[c.free], a.bands[i] = i, occupants[c.free].Band
			}
		}
	}
}

// meetQuotas gives out the levels again, so that the subsets that stand out have their quotas.
// It goes from the slowest band down, and whatever one misses is made up for in the next.
func (a *aimer) meetQuotas(occupants []Occupant, bands int) {
	a.waiting, a.levels = a.waiting[:0], a.levels[:0]
	for _, i := range a.ranked {
		if a.standsOut(int(i)) {
			a.waiting = append(a.waiting, i)
		} else {
			a.cells[a.cellOf[i]].others++
		}
	}
	a.descend(a.waiting, bands, func(i int32) uint8 { return a.bands[i] })
	for k := range a.cells {
		c := &a.cells[k]
		c.free = c.end
		for i := c.end - 1; i >= c.first; i-- {
			a.levels, a.bands[i], a.holders[i] = append(a.levels, i), noBand, noHolder
		}
	}
	a.descend(a.levels, bands, func(i int32) uint8 { return occupants[i].Band })
	a.waitingIn = a.waitingIn[:0]
	for _, i := range a.waiting {
		a.waitingIn = append(a.waitingIn, a.cellOf[i])
	}
	for band, rest := bands-1, a.levels; len(a.waiting) > 0; band-- {
		for i := range a.factors {
			f := &a.factors[i]
			for p := range f.owed {
				f.owed[p] += f.due[band*len(f.owed)+p]
			}
		}
		// The band's levels are left for the others, unless one that stands out takes them. A cell with too few others chooses first.
		n := 0
		for ; n < len(rest) && int(occupants[rest[n]].Band) == band; n++ {
			c := &a.cells[a.cellOf[rest[n]]]
			c.others, c.inBand = c.others-1, c.inBand+1
		}
		for pass := range 3 {
			takes := func(level int32) bool {
				c := &a.cells[a.cellOf[level]]
				return c.inBand > 0 && (pass == 1 || c.others < 0)
			}
			if slices.ContainsFunc(rest[:n], takes) && (pass == 2 || a.owesAny()) {
				a.giveLevels(uint8(band), pass == 1, pass < 2)
			}
		}
		for _, level := range rest[:n] {
			c := &a.cells[a.cellOf[level]]
			c.free, c.inBand = level, 0
		}
		rest = rest[n:]
	}
	a.giveByRank(occupants)
}

// giveLevels gives a band's free levels to those that wait. Unless it is for any cell, it is for those with too few others.
func (a *aimer) giveLevels(band uint8, anyCell, onlyOwed bool) {
	kept, cells, waiting, waitingIn := 0, a.cells, a.waiting, a.waitingIn[:len(a.waiting)]
	for at, i := range waiting {
		c := &cells[waitingIn[at]]
		if c.inBand == 0 || !anyCell && c.others >= 0 || onlyOwed && !a.isOwed(i) {
			waiting[kept], waitingIn[kept], kept = i, waitingIn[at], kept+1
			continue
		}
		for j := range a.factors {
			a.factors[j].owed[a.factors[j].subsets[i]]--
		}
		c.free, c.inBand, c.others = c.free-1, c.inBand-1, c.others+1
		if a.holders[c.free], a.bands[i] = i, band; onlyOwed && !a.owesAny() {
			copy(waitingIn[kept:], waitingIn[at+1:])
			kept += copy(waiting[kept:], waiting[at+1:])
			break
		}
	}
	a.waiting = waiting[:kept]
}

// owesAny reports whether isOwed may be true of an occupant that stands out.
func (a *aimer) owesAny() bool {
	for i := range a.factors {
		for p, owed := range a.factors[i].owed {
			if owed > 0 && a.factors[i].strong[p] {
				return true
			}
		}
	}
	return false
}

// apart returns the causes in which a subset differs from the usual one.
func (f *aimedFactor) apart(subset uint16) uint16 {
	return f.factor.subsets[subset].causes ^ f.factor.subsets[f.usual].causes
}

func (a *aimer) isOwed(occupant int32) bool {
	for i := range a.factors {
		if f := &a.factors[i]; f.strong[f.subsets[occupant]] && f.owed[f.subsets[occupant]] <= 0 {
			return false
		}
	}
	return true
}

// Ranks is more than any Occupant's.
const Ranks = 64

// descend sorts a list by keys that are under some bound, the highest first.
func (a *aimer) descend(list []int32, bound int, key func(int32) uint8) {
	a.unsorted, a.next, a.keys = append(a.unsorted[:0], list...), reuse.Zeroed(a.next, bound), reuse.Resize(a.keys, len(list))
	next, keys := a.next, a.keys[:len(list)]
	for at, i := range list {
		keys[at] = key(i)
		next[keys[at]]++
	}
	for k, before := bound-1, int32(0); k >= 0; k-- {
		next[k], before = before, before+next[k]
	}
	for at, i := range a.unsorted[:len(keys)] {
		list[next[keys[at]]] = i
		next[keys[at]]++
	}
}

// weighSubsets finds the subsets whose spans are clearly slower or quicker than the usual ones, in their class or in their whole service,
// or that have a chief cause, and reports whether there are any.
// Only those stand out, and are aimed at a single band. A small difference mostly shows anyway, since each tree keeps its rank among those like it.
func (a *aimer) weighSubsets(t *Table, c *Class) (found bool) {
	const leastOctaves, leastEvidence = 0.5, 8
	for i := range a.factors {
		f := &a.factors[i]
		octaves := func(p int) (sum float64) {
			for band := range c.bands {
				sum += float64(f.band(band)[p]) * float64(logs[max(c.bands[band].from, c.bands[1].from-min(c.bands[1].from, 1<<scale))])
			}
			return sum / perOctave / float64(f.factor.subsets[p].spans)
		}
		usual := octaves(int(f.usual))
		f.strong = f.strong[:0]
		for p, subset := range f.factor.subsets {
			apart := math.Abs(octaves(p) - usual)
			strong := apart >= leastOctaves && float64(subset.spans)*apart*apart >= leastEvidence
			for causes := subset.causes ^ f.factor.subsets[f.usual].causes; causes != 0; causes &= causes - 1 {
				at := bits.TrailingZeros16(causes)
				strong = strong || float64(t.causes[at].slowdown)/16 >= leastOctaves || t.isChief(at)
			}
			f.strong, found = append(f.strong, strong), found || strong
		}
	}
	return found
}

// isChief reports whether a cause is surely slow, and the strongest of its column. It is the one that people will look for.
func (t *Table) isChief(at int) bool {
	column := t.keyOf(t.causes[at].pairs[0]).column
	return t.causes[at].evidence >= leastEvidence && !slices.ContainsFunc(t.causes[:at], func(c cause) bool { return t.keyOf(c.pairs[0]).column == column })
}

func (a *aimer) standsOut(occupant int) bool {
	for i := range a.factors {
		if f := &a.factors[i]; f.strong[f.subsets[occupant]] {
			return true
		}
	}
	return false
}

// Aim is the bands of its class in which a span's duration should be. The zero value leaves that open.
type Aim struct {
	From, To   uint8  // from one band up to another
	Least, End uint8  // likewise; outside these it would change a cause's p99
	Causes     uint16 // spans of one cell may swap their aims if these are equal
}

const aimBytes = 6

// aimOf returns that of an occupant.
func (a *aimer) aimOf(i int) Aim {
	aim := Aim{Least: a.bands[i], End: a.bands[i] + 1, Causes: a.causes[i]}
	for aim.Least > 0 && a.edges[aim.Least]&aim.Causes == 0 {
		aim.Least--
	}
	for int(aim.End) < len(a.edges) && a.edges[aim.End]&aim.Causes == 0 {
		aim.End++
	}
	if aim.From, aim.To = aim.Least, aim.End; a.standsOut(i) {
		aim.From, aim.To = a.bands[i], a.bands[i]+1
	}
	return aim
}

// appendAims appends a class's distinct aims, and which of them each of its places has.
func (a *aimer) appendAims(dst []byte, places []place) []byte {
	distinct := make([]byte, 0, 32*aimBytes)
	a.numbers.Reset(0)
	a.numbered = reuse.Zeroed(a.numbered, len(places))
	for _, i := range a.ranked {
		causes := a.causes[i]
		if causes == 0 {
			continue
		}
		key := stitch.Mix(uint64(causes)<<48 | uint64(a.bands[i]))
		number := a.numbers.Find(key)
		if next := uint32(len(distinct)/aimBytes + 1); number == 0 && next <= math.MaxUint16 {
			aim := a.aimOf(int(i))
			encoded := [8]byte{aim.From, aim.To, aim.Least, aim.End, byte(causes), byte(causes >> 8)}
			if number = a.numbers.Add(key, a.numbers.Add(stitch.Mix(binary.LittleEndian.Uint64(encoded[:])), next)); number == next {
				distinct = append(distinct, encoded[:aimBytes]...)
			}
		}
		a.numbered[places[i].number] = uint16(number)
	}
	size := 1 + bit(len(distinct)/aimBytes > math.MaxUint8)
	dst = binary.AppendUvarint(codec.AppendBytes(dst, distinct), uint64(size*len(places)))
	end := len(dst) + size*len(places)
	numbers := reuse.Reserve(dst, size*len(places)+1)[:end+1]
	for i, number := range a.numbered {
		binary.LittleEndian.PutUint16(numbers[len(dst)+size*i:], number)
	}
	return numbers[:end]
}

// Aims is those of one service.
type Aims struct {
	*Layout
	byClass map[int]classAims
}

type classAims struct{ distinct, numbers []byte }

// ReadAims reads an Arrangement's.
func ReadAims(layout *Layout, encoded []byte) (*Aims, error) {
	a, in := &Aims{layout, map[int]classAims{}}, codec.NewReader(encoded)
	for in.Len() > 0 {
		class := int(in.Uvarint())
		a.byClass[class] = classAims{in.Bytes(), in.Bytes()}
	}
	return a, in.Err()
}

// Has reports whether any span of a class has an aim.
func (a *Aims) Has(class int) bool { return a.byClass[class].numbers != nil }

// Append appends the aims of a cell's spans, given their number and their first ordinal in each band.
func (a *Aims) Append(dst []Aim, class int, firsts, counts []uint32) []Aim {
	c := a.byClass[class]
	size := uint32(1 + bit(len(c.distinct)/aimBytes > math.MaxUint8))
	for band, n := range counts {
		for i := range n {
			at := size * ((firsts[band] + i) % a.Spans(class, band))
			var aim Aim
			if number := int(c.numbers[at]) | int(c.numbers[at+size-1])<<(8*size-8); number > 0 {
				b := c.distinct[(number-1)*aimBytes:]
				aim = Aim{b[0], b[1], b[2], b[3], binary.LittleEndian.Uint16(b[4:])}
			}
			dst = append(dst, aim)
		}
		c.numbers = c.numbers[size*a.Spans(class, band):]
	}
	return dst
}
