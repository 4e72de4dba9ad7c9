package values

import "tracefold/internal/base/reuse"

// Tuples are given out greedily, and a span's shared values come before its band's quota. So the last spans of a tenant may get
// a slow carrier in a band that has had its quota of that carrier. The real spans show that both can be met. Here spans that have the
// same shared values swap their tuples, along a path from a band with too many of a subset to a band with too few.

// balancer is the memory for that.
type balancer struct {
	over           []int32  // by band and subset: the places that are sure of the band, less the quota
	faceOf         []uint32 // by tuple
	byBand, byFace lists    // of places, under that and their subset. A place stays in them after a swap
	via            [][2]int32
	reached        []uint8
	seen           []uint32 // by face: the last search that passed it
	searches       uint32
	steps          int // that are left
}

// lists links numbers under keys.
type lists struct {
	firsts reuse.Numbers
	heads  []int32 // from 1
	next   []int32
}

func (l *lists) reset(numbers int) {
	l.firsts.Reset(0)
	l.heads, l.next = append(l.heads[:0], -1), reuse.Resize(l.next, numbers)
}

func (l *lists) add(key uint64, number int32) {
	at := l.firsts.Add(key, uint32(len(l.heads)))
	if int(at) == len(l.heads) {
		l.heads = append(l.heads, -1)
	}
	l.next[number], l.heads[at] = l.heads[at], number
}

// first returns a key's first number. That and next are -1 at the end.
func (l *lists) first(key uint64) int32 { return l.heads[l.firsts.Find(key)] }

func listKey(of uint32, subset int32) uint64 { return uint64(of+1)<<32 | uint64(subset) }

// keepQuotas swaps the assigned tuples of a factor until no band has more than its quota of a subset, or it has taken too long.
func (a *arranger) keepQuotas(f *factor, led uint64) {
	subsets, excess := len(f.subsets), false
	a.over = reuse.Resize(a.over, len(f.quotas))
	for i, quota := range f.quotas {
		a.over[i] = -int32(quota)
	}
	for i, p := range a.places {
		n := &a.over[int(p.band)*subsets+int(a.subsetAt(int32(i)))]
		*n += int32(bit(p.sure))
		excess = excess || *n > 0
	}
	if !excess {
		return
	}
	a.listPlaces(f, led)
	for at := range a.over {
		band, from := at/subsets, at%subsets
		for to := range subsets {
			for shifted := true; shifted && a.over[at] > 0 && a.over[band*subsets+to] < 0; {
				shifted = a.shift(uint8(band), int32(from), int32(to), subsets)
			}
		}
	}
}

func (a *arranger) subsetAt(place int32) int32 { return a.subsets[a.assigned[place]] }

func (a *arranger) listPlaces(f *factor, led uint64) {
	a.faces.Reset(len(f.counts))
	a.faceOf = reuse.Resize(a.faceOf, len(f.counts))
	for tuple := range a.faceOf {
		a.faceOf[tuple] = a.faces.Add(face(f.periodOf(tuple), led, func(j int) uint32 { return f.tuple(tuple)[j] }), uint32(a.faces.Len()+1))
	}
	a.seen, a.searches, a.steps = reuse.Zeroed(a.seen, a.faces.Len()+1), 0, 1<<12+16*len(a.places)
	a.byBand.reset(len(a.places))
	a.byFace.reset(len(a.places))
	for i, p := range a.places {
		subset := a.subsetAt(int32(i))
		if a.byFace.add(listKey(a.faceOf[a.assigned[i]], subset), int32(i)); p.sure {
			a.byBand.add(listKey(uint32(p.band), subset), int32(i))
		}
	}
}

// shift gives a band one tuple of one subset in place of another's, and reports whether it could. It searches breadth first
// for a band with room for that other, or for a place that is not sure of its band.
func (a *arranger) shift(start uint8, from, to int32, subsets int) bool {
	a.searches++
	a.via, a.reached = reuse.Zeroed(a.via, len(a.over)/subsets), append(a.reached[:0], start)
	for i := 0; i < len(a.reached); i++ {
		for p := a.byBand.first(listKey(uint32(a.reached[i]), from)); p >= 0 && a.steps > 0; p, a.steps = a.byBand.next[p], a.steps-1 {
			face := a.faceOf[a.assigned[p]]
			if a.subsetAt(p) != from || a.seen[face] == a.searches {
				continue
			}
			a.seen[face] = a.searches
			for q := a.byFace.first(listKey(face, to)); q >= 0; q, a.steps = a.byFace.next[q], a.steps-1 {
				switch band := a.places[q].band; {
				case a.subsetAt(q) != to:
				case !a.places[q].sure || a.over[int(band)*subsets+int(from)] < 0:
					for a.swap(p, q, subsets); a.places[p].band != start; a.swap(p, q, subsets) {
						p, q = a.via[a.places[p].band][0], a.via[a.places[p].band][1]
					}
					return true
				case band != start && a.via[band] == [2]int32{}:
					a.via[band], a.reached = [2]int32{p, q}, append(a.reached, band)
				}
			}
		}
	}
	return false
}

// swap exchanges two places' tuples.
func (a *arranger) swap(p, q int32, subsets int) {
	for _, sides := range [2][2]int32{{p, q}, {q, p}} {
		if at := a.places[sides[0]]; at.sure {
			a.over[int(at.band)*subsets+int(a.subsetAt(sides[0]))]--
			a.over[int(at.band)*subsets+int(a.subsetAt(sides[1]))]++
		}
	}
	a.assigned[p], a.assigned[q] = a.assigned[q], a.assigned[p]
}
