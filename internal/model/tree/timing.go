package tree

import (
	"math/bits"

	"tracefold/internal/span"
)

// Place is where a span lies against its parent.
type Place uint8

// The places.
const (
	Inside Place = iota
	Early        // it starts before its parent
	Late         // it ends after its parent, but by so little that the clocks may be to blame
	Async        // it starts in its parent and goes on well after it
	Beyond       // it starts after its parent has ended
	Places = 5
)

// LateShare bounds the part of a Late span that is after its parent: one in so many.
const LateShare = 8

// Finish is how a span ends in a stage of several.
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
	// Gap is the bit length of the nanoseconds by which it starts Early or Beyond.
	// Otherwise it is in 255ths. If With, that is of the time from the previous
	// sibling's start to the stage's end so far; if not, it is the idle time before
	// the span, of all the parent's.
	Gap uint8
}

// Time sets the timing of a parent's children, which must be in order of start.
func Time(spans []span.Span, parent *span.Span, children []int32, timings []Timing) {
	end := parent.Start + parent.Duration()
	frontier, previous, idle, parallel := parent.Start, parent.Start, parent.Duration(), false
	for n, c := range children {
		s := &spans[c]
		t := place(s, parent.Start, end)
		if t.With = n > 0 && s.Start < frontier && frontier > parent.Start; t.With && t.inParent() {
			t.Gap, parallel = share(s.Start-previous, frontier-previous), true
		}
		if finish := t.awaitedUntil(s, end); finish > frontier {
			idle, frontier = idle-(finish-max(s.Start, frontier)), finish
		}
		previous, timings[c] = s.Start, t
	}
	frontier = parent.Start
	for _, c := range children {
		s, t := &spans[c], &timings[c]
		if !t.With && t.inParent() {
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

func place(s *span.Span, start, end int64) Timing {
	over := s.Start + s.Duration() - end
	switch {
	case s.Start < start:
		return Timing{Place: Early, Gap: uint8(bits.Len64(uint64(start - s.Start)))}
	case s.Start > end:
		return Timing{Place: Beyond, Gap: uint8(bits.Len64(uint64(s.Start - end)))}
	case over > s.Duration()/LateShare:
		return Timing{Place: Async}
	case over > 0:
		return Timing{Place: Late}
	}
	return Timing{}
}

func (t *Timing) inParent() bool { return t.Place != Early && t.Place != Beyond }

// awaitedUntil returns when a parent that ends at end stops waiting for s, or the earliest time if it does not wait.
func (t *Timing) awaitedUntil(s *span.Span, end int64) int64 {
	if t.Place >= Async {
		return -1 << 63
	}
	return min(s.Start+s.Duration(), end)
}

// race sets how each span of a stage finishes.
func race(spans []span.Span, stage []int32, timings []Timing, end int64) {
	const closeShare = 12
	winner, last := stage[0], int64(-1<<63)
	for _, c := range stage {
		if finish := timings[c].awaitedUntil(&spans[c], end); finish > last {
			winner, last = c, finish
		}
	}
	for _, c := range stage {
		switch t := &timings[c]; {
		case t.Place >= Async:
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
