package group

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/tree"
	"tracefold/internal/span/hist"
)

// rounder makes the Times of a block from the real ones. For each span it works out the range of ends that keep all
// that matters of its place, and takes the one that is cheapest to code. It follows the layout as it goes, so errors do not add up.
type rounder struct {
	Layout
	real   []realSpan // by Site
	logged []tree.Exact
	times  []Time // the arena of the group
}

type realSpan struct {
	tree.Exact
	afterTop int64 // by how much it ends after its tree's top
	// leeway is how much earlier it may end, so that it and all that are placed under it stay on their sides of the top's end.
	leeway   interval
	consumer bool
}

func (s *realSpan) start() int64 { return s.End + s.Duration }

// roundTimes gives a block the Times of its members, which are in their final order.
func (b *Builder) roundTimes(g *Group, block *Block, members []member) {
	r := &b.rounder
	r.begin(g, block)
	r.real, block.Times = reuse.Resize(r.real, len(r.Sites)), take(&r.times, len(r.Sites))
	top := uint32(0)
	for i := range members {
		m := &members[i]
		r.logged = m.AppendExact(r.logged[:0])
		for at, place := range b.placesOf(m) {
			r.real[top+place] = realSpan{Exact: r.logged[at], consumer: m.Nodes[at].Finish() == tree.Queued}
			block.Times[top+place] = Time{Bucket: m.Nodes[at].Bucket >> (hist.FineScale - g.UsualStarts[b.pathsOf(m)[at]].Scale)}
		}
		top += uint32(len(m.Nodes))
	}
	most := int64(tree.MaxExact)
	if g.Fragment {
		most = mostErrorInFragment
	}
	for i, site := range r.Sites {
		if s := &r.real[i]; site.Up > 0 {
			s.afterTop = r.real[i-int(site.Up)].afterTop - s.End
			s.leeway = interval{-most, most}
			s.leeway.keepSide(s.afterTop, 0, s.afterTop)
		}
	}
	for i := int32(len(r.Sites)) - 1; i >= 0; i-- {
		r.size(g, block.Times, i, r.roundChildren(block.Times, i))
		for _, c := range r.children {
			s := &r.real[c]
			moved := r.Ends[c] - s.End
			r.real[i].leeway.narrow(s.leeway.lo-moved, s.leeway.hi-moved)
		}
	}
}

// roundChildren places the children of a span, and returns their extent.
func (r *rounder) roundChildren(times []Time, i int32) int64 {
	parent, children := &r.real[i], r.childrenOf(i)
	slices.SortFunc(children, func(x, y int32) int { return cmp.Or(cmp.Compare(r.real[x].End, r.real[y].End), cmp.Compare(y, x)) })
	var laid, sent cursor
	for turn, c := range children {
		s, t, next := &r.real[c], &times[c], int64(math.MaxInt64)
		if turn+1 < len(children) {
			next = r.real[children[turn+1]].End
		}
		t.Turn, t.Early = uint32(turn), s.start() > parent.Duration
		ends := s.allowedEnds(parent.Duration, r.Durations[c], &sent, &laid, next)
		t.Mark, t.Distance = ends.cheapest(&laid, r.Durations[c])
		r.place(&laid, c, t)
		sent.add(s.End, s.Duration, t.Early)
	}
	return laid.extent
}

// interval is the numbers from lo to hi, both included.
type interval struct{ lo, hi int64 }

// narrow keeps the part that is from lo to hi, or if there is none, the number that is nearest to those.
func (v *interval) narrow(lo, hi int64) {
	v.lo, v.hi = min(max(lo, v.lo), v.hi), max(min(hi, v.hi), v.lo)
}

// keepOrder narrows the interval to the numbers that compare with a point as two real numbers do.
func (v *interval) keepOrder(point, sent, sentPoint int64) {
	switch {
	case sent < sentPoint:
		v.narrow(math.MinInt64, point-1)
	case sent > sentPoint:
		v.narrow(point+1, math.MaxInt64)
	default:
		v.narrow(point, point)
	}
}

// keepSide is keepOrder, but any number from the point on will do for a real one from its point on.
func (v *interval) keepSide(point, sent, sentPoint int64) {
	if sent < sentPoint {
		v.narrow(math.MinInt64, point-1)
	} else {
		v.narrow(point, math.MaxInt64)
	}
}

// mostError bounds how far any span is moved in its parent, as a skewed clock or a queue can put it minutes away.
const mostError = int64(time.Millisecond)

// mostErrorInFragment bounds how far a span is moved against the top of a fragment, over all levels. The trace's root is in
// another piece and may end at any time, so no span can be kept on its side of that end except by being near its real place.
const mostErrorInFragment = mostError / 4

// allowedEnds returns where a span may end, given the real duration of its parent, its own rounded one, its siblings so far,
// and the real end of the next. The demands come in order of importance, since each is met only as far as those before allow.
func (s *realSpan) allowedEnds(room, duration int64, sent, laid *cursor, next int64) interval {
	sameStart := s.start() - duration            // the end at which it starts where it really did
	v := interval{-2 * tree.MaxExact, sameStart} // it never starts earlier, so that it fits where it did
	v.keepSide(0, s.End, 0)
	if wait := -s.start(); wait >= 0 && s.consumer {
		v.narrow(sameStart-wait/32, sameStart)
	}
	v.narrow(s.End+s.leeway.lo, s.End+s.leeway.hi) // what ended after the top still does, and nothing else
	if next > s.End {
		v.narrow(math.MinInt64, next-1)
	}
	nearest := min(abs(s.End), abs(s.start()))
	if sent.children > 0 {
		v.keepOrder(laid.end, s.End, sent.end)
		if v.keepSide(laid.frontier, s.End, sent.frontier); s.End < sent.start { // if an ancestor cuts both short, the first to start is critical
			v.keepOrder(laid.start-duration, s.start(), sent.start)
		}
		nearest = min(nearest, abs(s.End-sent.frontier), abs(s.End-sent.end), abs(s.start()-sent.start))
	}
	share := max(min(-s.leeway.lo, s.leeway.hi), 0) / 3 // the rest is left for its ancestors
	v.narrow(s.End-share, s.End+share)
	// It is moved by half of its distance from its neighbours. Among siblings it may also be moved by what cannot be seen beside
	// its duration. The time after a span's last child is kept however short it is, as that is often a network's delay.
	slack := min(max(nearest/2, s.Duration/64*int64(min(sent.children, 1))), mostError)
	if s.start() > 0 && s.End < room {
		slack = min(slack, room/16)
	}
	v.narrow(s.End-slack, math.MaxInt64)
	return v
}

func abs(n int64) int64 { return max(n, -n) }

// cheapest returns the mark and distance that put a span's end in the interval with the fewest significant bits.
func (v interval) cheapest(at *cursor, duration int64) (best Mark, distance int64) {
	least := math.MaxInt
	for m := Mark(0); m < marks && least > 0; m++ {
		origin := at.origin(m, duration)
		d := roundest(v.lo-origin, v.hi-origin)
		// Of two that are as round, the smaller is likelier to be what its operation usually has.
		cost := 0
		if size := uint64(abs(d)); size > 1 {
			cost = 256 + 64*(bits.Len64(size)-bits.TrailingZeros64(size)) + bits.Len64(size)
		} else if size == 1 {
			cost = 1
		}
		if cost < least {
			best, distance, least = m, d, cost
		}
	}
	return best, distance
}

// roundest returns 0, 1 or -1 if one is from lo to hi, and else the number there that ends in the most zero bits.
func roundest(lo, hi int64) int64 {
	switch {
	case lo <= 1 && hi >= -1:
		return min(max(0, lo), hi)
	case hi < 0:
		return -roundest(-hi, -lo)
	}
	return hi &^ (1<<(bits.Len64(uint64((lo-1)^hi))-1) - 1)
}
