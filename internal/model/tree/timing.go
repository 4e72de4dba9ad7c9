package tree

import (
	"math/bits"

	"tracefold/internal/span"
)

// Place is where a span lies against its parent.
type Place uint8

// The places. A parent waits for those that are Inside, and perhaps for the others.
const (
	Inside Place = iota
	Early        // it starts before its parent
	Late         // it starts in its parent and ends after it
	Beyond       // it starts after its parent has ended
	Places = 4
)

// Timing is where a span starts, against its parent and its earlier siblings.
type Timing struct {
	Place Place
	// With means that it starts while an earlier sibling runs that ends within the
	// parent. Such siblings form a stage, and stages run one after another.
	With bool
	// Gap depends on the rest. Outside the parent it is the bit length of the
	// nanoseconds by which it starts early, ends late or starts beyond. Inside, it
	// is in 255ths: if With, of the time from the previous sibling's start to the
	// stage's end so far; otherwise the idle time before it, of all the parent's.
	Gap uint8
}

// Time sets the timing of a parent's children, which must be in order of start.
func Time(spans []span.Span, parent *span.Span, children []int32, timings []Timing) {
	end := parent.Start + parent.Duration()
	frontier, previous, idle := parent.Start, parent.Start, parent.Duration()
	for n, c := range children {
		s, t := &spans[c], Timing{}
		finish := s.Start + s.Duration()
		t.With = n > 0 && s.Start < frontier && frontier > parent.Start
		switch {
		case s.Start < parent.Start:
			t.Place, t.Gap = Early, magnitude(parent.Start-s.Start)
		case s.Start > end:
			t.Place, t.Gap = Beyond, magnitude(s.Start-end)
		case finish > end:
			t.Place, t.Gap = Late, magnitude(finish-end)
		case t.With:
			t.Gap = share(s.Start-previous, frontier-previous)
		}
		if finish <= end && finish > frontier {
			idle, frontier = idle-(finish-max(s.Start, frontier)), finish
		}
		previous, timings[c] = s.Start, t
	}
	frontier = parent.Start
	for _, c := range children {
		s, t := &spans[c], &timings[c]
		if t.Place == Inside && !t.With {
			t.Gap = share(s.Start-frontier, idle)
		}
		if finish := s.Start + s.Duration(); finish <= end {
			frontier = max(frontier, finish)
		}
	}
}

func magnitude(ns int64) uint8 { return uint8(bits.Len64(uint64(ns))) }

func share(part, whole int64) uint8 {
	if part <= 0 || whole <= 0 {
		return 0
	}
	return uint8(min(255*float32(part)/float32(whole)+0.5, 255))
}
