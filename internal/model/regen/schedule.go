package regen

import (
	"tracefold/internal/model/group"
)

// link is how a span's start depends on the siblings before it.
type link uint8

const (
	opens   link = iota // it opens a stage, once all of them have ended
	joins               // it starts beside them
	repeats             // it starts when the one before it, of the same operation, ends
)

// schedule finds when each of a span's children starts, if there are no gaps. Times are from the span's start.
type schedule[T float32 | float64] struct {
	stagger  T // scales the offsets at which children join a stage
	joined   T // when the last child started that was no repeat
	previous T // when the last child ended
	frontier T // when all awaited children have ended
}

// next returns the start of the next child, which lasts that long.
func (s *schedule[T]) next(g *group.Group, n *node, duration T) (start T) {
	switch n.link {
	case opens:
		start, s.joined = s.frontier, s.frontier
	case joins:
		if s.stagger > 0 {
			s.joined += s.stagger * T(group.Shares[g.UsualStarts[n.path].Offset]) * (s.frontier - s.joined)
		}
		start = s.joined
	case repeats:
		start = s.previous
	}
	s.previous = start
	if n.place.Awaited() {
		s.previous += duration
		s.frontier = max(s.frontier, s.previous)
	}
	return start
}
