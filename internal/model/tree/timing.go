package tree

import (
	"math/bits"

	"tracefold/internal/span"
)

// Place is where a span lies against its parent.
type Place uint8

// The places. A parent waits for those before Ahead: if they are outside at all,
// it is by so little that the clocks may be to blame.
const (
	Inside Place = iota
	Early        // it starts just before its parent
	Late         // it ends just after its parent
	Ahead        // it starts well before its parent, and ends after the parent's start
	Async        // it starts in its parent, and goes on well after it
	Before       // it ends before its parent starts
	Beyond       // it starts after its parent has ended
	Places = 7
)

// Awaited reports whether the span takes up its parent's time.
func (p Place) Awaited() bool { return p < Ahead }

// Measured reports whether a Timing's Gap is a distance.
func (p Place) Measured() bool { return p == Early || p == Late || p >= Before }

// Slight bounds the part of an Early or Late span that is outside its parent: one in so many.
const Slight = 16

// Finish is how a span ends in a stage of several. For one that Outlasts its parent, see AwaitedNear.
type Finish uint8

// The finishes.
const (
	Alone  Finish = iota // it has the stage to itself, or is in none
	Behind               // it ends well before the stage does
	Close                // it ends just before
	Last                 // it ends the stage
)

// Timing is where a span lies against its parent and its siblings. Siblings that
// the parent waits for form stages, which run one after another.
type Timing struct {
	Place  Place
	Finish Finish
	With   bool // it starts while the stage of the sibling before it runs
	// Gap is the bit length of the nanoseconds between the parent and a span that is
	// Early, Late, Before or Beyond, unless it is a Repeat. Otherwise it is in 255ths. For Ahead and Async that is the
	// time that it shares with the parent, of the shorter of the two. If With, it is the share of the time from
	// the previous sibling's start to the stage's end so far. If not, it is the idle
	// time before the span, as a share of all the parent's.
	Gap uint8
	// Hidden is how much of the span lies outside any of its ancestors, in 255ths; see View.Hidden. Its lowest bit is PastTop.
	Hidden uint8
}

// PastTop is the bit of Timing.Hidden which says that the span ends after the top of its piece.
const PastTop = 1

// View is the part of a span that lies within all its ancestors. Only that part can be on a critical path.
type View struct{ From, To int64 }

// Within returns the part of the view that is also in another. It is empty if To is not after From.
func (v View) Within(other View) View { return View{max(v.From, other.From), min(v.To, other.To)} }

// Hidden returns the share of a span that is not in its view. If the parent is shorter, it is a share of the parent's duration.
func (v View) Hidden(duration, parent int64) float32 {
	whole := min(duration, parent)
	if whole <= 0 {
		return 0
	} else if v.To <= v.From {
		return 1
	}
	return float32(whole-(v.To-v.From)) / float32(whole)
}

// Repeat is the Gap of a span that joins a stage after the last sibling of its own operation has ended.
const Repeat = 255

// repeats reports whether the last of the earlier siblings with the operation of s has ended when s starts.
func repeats(spans []span.Skeleton, earlier []int32, s *span.Skeleton) bool {
	const nearby = 8
	for i := len(earlier) - 1; i >= max(len(earlier)-nearby, 0); i-- {
		if before := &spans[earlier[i]]; before.Op == s.Op {
			return before.End <= s.Start
		}
	}
	return false
}

// Time sets the timing of a parent's children, which must be in order of start.
func Time(spans []span.Skeleton, parent *span.Skeleton, children []int32, timings []Timing) {
	end := parent.Start + parent.Duration()
	if s := &spans[children[0]]; len(children) == 1 && s.Start >= parent.Start && s.Start+s.Duration() <= end { // the most usual
		timings[children[0]] = Timing{Gap: share(s.Start-parent.Start, parent.Duration()-s.Duration())}
		return
	}
	frontier, previous, idle, parallel := parent.Start, parent.Start, parent.Duration(), false
	latest := parent.Start
	for n, c := range children {
		s := &spans[c]
		t := place(s, parent.Start, end)
		if t.With = n > 0 && s.Start < frontier && frontier > parent.Start; t.With && t.Place.Awaited() && t.Place != Early {
			if parallel = true; t.Place == Inside {
				t.Gap = min(share(s.Start-previous, frontier-previous), Repeat-1)
			}
			if repeats(spans, children[:n], s) {
				t.Gap = Repeat
			}
		}
		if finish := t.awaitedUntil(s, end); finish > frontier {
			idle -= finish - max(s.Start, frontier)
			frontier = finish
		}
		if t.Place == Beyond {
			t.With = n > 0 && s.Start < latest
		}
		previous = s.Start
		latest = max(latest, s.End)
		timings[c] = t
	}
	frontier = parent.Start
	for _, c := range children {
		s, t := &spans[c], &timings[c]
		if !t.With && t.Place == Inside {
			t.Gap = share(s.Start-frontier, idle)
		}
		frontier = max(frontier, t.awaitedUntil(s, end))
	}
	for parallel && len(children) > 0 {
		n := 1
		for n < len(children) && timings[children[n]].With {
			n++
		}
		if n > 1 {
			race(spans, children[:n], timings, end)
		}
		children = children[n:]
	}
}

// PlaceOf returns the place of a span that starts so long after its parent, which lasts for room.
func PlaceOf(offset, duration, room int64) Place {
	return place(&span.Skeleton{Start: offset, End: offset + duration}, 0, room).Place
}

func place(s *span.Skeleton, start, end int64) Timing {
	finish, slight := s.Start+s.Duration(), s.Duration()/Slight
	switch {
	case s.Start >= start && finish <= end:
		return Timing{}
	case finish <= start:
		return Timing{Place: Before, Gap: uint8(bits.Len64(uint64(start-finish) | 1))}
	case s.Start >= end:
		return Timing{Place: Beyond, Gap: uint8(bits.Len64(uint64(s.Start-end) | 1))}
	case start-s.Start > slight:
		return Timing{Place: Ahead, Gap: share(finish-start, min(end-start, s.Duration()))}
	case finish-end > slight:
		return Timing{Place: Async, Gap: share(end-s.Start, min(end-start, s.Duration()))}
	case s.Start < start:
		return Timing{Place: Early, Gap: uint8(bits.Len64(uint64(start - s.Start)))}
	}
	return Timing{Place: Late, Gap: uint8(bits.Len64(uint64(finish - end)))}
}

// awaitedUntil returns when a parent that ends at end stops waiting for s, or the earliest time if it does not wait.
func (t *Timing) awaitedUntil(s *span.Skeleton, end int64) int64 {
	if !t.Place.Awaited() {
		return -1 << 63
	}
	return min(s.Start+s.Duration(), end)
}

// race sets how each span of a stage finishes.
func race(spans []span.Skeleton, stage []int32, timings []Timing, end int64) {
	const closeShare = 12
	winner, last := stage[0], int64(-1<<63)
	for _, c := range stage {
		if finish := timings[c].awaitedUntil(&spans[c], end); finish > last {
			winner, last = c, finish
		}
	}
	for _, c := range stage {
		switch t := &timings[c]; {
		case !t.Place.Awaited():
		case last-t.awaitedUntil(&spans[c], end) > (last-spans[stage[0]].Start)/closeShare:
			t.Finish = Behind
		case c != winner:
			t.Finish, timings[winner].Finish = Close, Last
		}
	}
	// To win by far is no sign of being tied to the others.
	if timings[winner].Finish != Last {
		timings[winner].Finish = Behind
	}
}

func share(part, whole int64) uint8 {
	if part <= 0 || whole <= 0 {
		return 0
	}
	return uint8(min(255*float32(part)/float32(whole)+0.5, 255))
}
