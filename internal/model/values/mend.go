package values

import (
	"math/bits"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
)

// A cause's p99 depends only on how many of its spans reach the two edges of that p99's bucket. Tuples and bands are
// first given out greedily, which can leave those counts off by a span or two. Here a local search puts them right.

// mender is the memory for that.
type mender struct {
	edges  []uint16           // by band: the causes that have an edge at its start
	excess [][maxCauses]int32 // by band and cause: how many too many of its spans reach that band
	slow   []int32            // the levels that reach any edge, and can swap
	draws  uint64
}

func (m *mender) below(n int) int {
	m.draws++
	return int(stitch.Mix(m.draws) >> 32 * uint64(n) >> 32)
}

// findEdges fills in edges and excess. It returns the sum of the misses, and the lowest band with an edge.
func (a *aimer) findEdges(t *Table, c *Class) (missed int32, lowest uint8) {
	a.edges, a.excess = reuse.Zeroed(a.edges, len(c.bands)), reuse.Zeroed(a.excess, len(c.bands))
	count := func(band int, causes uint16, n int32) {
		for ; causes != 0; causes &= causes - 1 {
			a.excess[band][bits.TrailingZeros16(causes)] += n
		}
	}
	var all uint16
	for i, causes := range a.causes {
		count(int(a.bands[i]), causes, 1)
		all |= causes
	}
	for band := len(c.bands) - 1; band > 0; band-- {
		for i := range a.factors {
			for p, n := range a.factors[i].band(band) {
				count(band, a.factors[i].apart(uint16(p)), -int32(n))
			}
		}
		for causes := all; causes != 0; causes &= causes - 1 {
			at := bits.TrailingZeros16(causes)
			n := a.excess[band][at]
			a.excess[band-1][at] += n
			if slices.ContainsFunc(t.causes[at].tails[:], func(tail uint16) bool { return tail >= c.bands[band-1].from && tail <= c.bands[band].from }) {
				a.edges[band], missed, lowest = a.edges[band]|1<<at, missed+max(n, -n), uint8(band)
			}
		}
	}
	return missed, lowest
}

// mend has occupants swap bands within their cells, and tuples with the same face, until no edge has an excess.
// The real spans show that this can be done, unless some of the class were counted flat.
func (a *aimer) mend(t *Table, c *Class, occupants []Occupant) {
	missed, lowest := a.findEdges(t, c)
	if missed == 0 {
		return
	}
	a.slow, a.draws = a.slow[:0], 0
	hasTuples := slices.ContainsFunc(a.factors, func(f aimedFactor) bool { return len(f.tuples) > 0 })
	for level, o := range occupants {
		if o.Band >= lowest && (hasTuples || o.Flags&Sure == 0) {
			a.slow = append(a.slow, int32(level))
		}
	}
	const triesEach, mostTries, uphill, few = 2000, 1 << 21, 16, 32
	tries := min(triesEach*len(a.slow), mostTries)
	if len(occupants) < int(c.spans()) {
		tries /= 32
	}
	strict := tries / 4
	for try := 0; try < tries && missed > 0; try++ {
		level := a.slow[a.below(len(a.slow))]
		i, f := a.holders[level], &a.factors[a.below(len(a.factors))]
		var j, lower int32
		var traded uint16
		if len(f.tuples) > 0 && a.below(2) == 0 {
			alike := f.alike(i)
			j = int32(alike[a.below(len(alike))])
			traded = f.apart(f.subsets[i]) ^ f.apart(f.subsets[j])
		} else {
			// Nothing makes a span's parent and children follow it, so durations that differ least are swapped first.
			const farthest = 12 << scale
			if lower = a.under(level, occupants); int(c.bands[occupants[level].Band].from)-int(c.bands[min(occupants[lower].Band+1, occupants[level].Band)].from) > farthest*try/strict {
				continue
			}
			j, f = a.holders[lower], nil
			traded = a.causes[i] ^ a.causes[j]
		}
		// Most classes need only a few swaps that help. In the others the search must now and then go uphill, or wander.
		// Wandering parts slow spans from slow trees, so it is only for a class in which each of a few spans matters.
		helps, change := a.move(i, j, traded, 0)
		if change > 0 && (!helps || try%uphill != 0 || try < strict || try > tries-strict) || !helps && (try < strict || len(a.slow) > few) {
			continue
		}
		a.move(i, j, traded, 1)
		if missed += change; f != nil {
			f.tuples[i], f.tuples[j], f.subsets[i], f.subsets[j] = f.tuples[j], f.tuples[i], f.subsets[j], f.subsets[i]
			a.causes[i], a.causes[j] = a.causes[i]^traded, a.causes[j]^traded
		} else {
			a.bands[i], a.bands[j], a.holders[level], a.holders[lower] = a.bands[j], a.bands[i], j, i
		}
	}
}

// under draws a lower level of the same cell, most often a near one. It returns the same level if there is none.
func (a *aimer) under(level int32, occupants []Occupant) int32 {
	if occupants[level].Flags&Sure != 0 {
		return level
	}
	room := int(level - a.cells[a.cellOf[level]].first)
	return level - int32(min(1+a.below(min(2<<a.below(bits.Len(uint(room))), room)), room))
}

// alike returns the occupants whose tuples have the same face as one's own, each in the low half of a number.
func (f *aimedFactor) alike(occupant int32) []uint64 {
	faceOf := func(i int) uint64 {
		tuple := int(f.tuples[i])
		return stitch.Mix(face(f.periodOf(tuple), f.led, func(j int) uint32 { return f.tuple(tuple)[j] })) >> 33 << 32
	}
	if len(f.byFace) == 0 {
		for i := range f.subsets {
			f.byFace = append(f.byFace, faceOf(i)|uint64(i))
		}
		slices.Sort(f.byFace)
	}
	own := faceOf(int(occupant))
	from, _ := slices.BinarySearch(f.byFace, own)
	to, _ := slices.BinarySearch(f.byFace, own+1<<32)
	return f.byFace[from:to]
}

// move returns whether it helps any edge if some causes change places between two occupants' bands,
// and by how much more all edges are then missed. It counts the move so many times: once, or not at all.
func (a *aimer) move(i, j int32, traded uint16, times int32) (helps bool, change int32) {
	if a.bands[i] < a.bands[j] {
		i, j = j, i
	}
	for band := a.bands[j] + 1; band <= a.bands[i] && traded != 0; band++ {
		for causes := traded & a.edges[band]; causes != 0; causes &= causes - 1 {
			n := &a.excess[band][bits.TrailingZeros16(causes)]
			step := 1 - 2*int32(bit(causes&-causes&a.causes[i] != 0))
			better := *n*step < 0
			*n, helps, change = *n+times*step, helps || better, change+1-2*int32(bit(better))
		}
	}
	return helps, change
}
