package shard

import (
	"slices"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
	"tracefold/internal/link/spool"
)

// writersOf returns whose data a frame with some stamp is. It is from a stretch of a segment, or else from the file that is being resumed.
func (a *assembler) writersOf(from *stretch, since, stamp int64) position.Writers {
	switch second := stamp / 1e9; {
	case from != nil:
		return position.Writers{Names: []string{from.Segment.Writer()}, Stamps: []spool.Stamps{{second, second}}, Arrived: since}
	case len(a.resuming.Names) > 0:
		return a.resuming
	}
	return position.Writers{Names: []string{spool.AnyWriter}, Arrived: since}
}

// noteWriter adds a source's writer to the open window's, if any of some verdicts on its spans is New.
// A source has many runs, so all but its first cost only a comparison.
func (a *assembler) noteWriter(s *source, verdicts []dedup.Verdict) {
	for len(a.noted) <= s.number {
		a.noted = append(a.noted, origin{})
	}
	if a.noted[s.number] != s.origin && slices.Contains(verdicts, dedup.New) {
		a.noted[s.number] = s.origin
		a.writers.Add(a.writersOf(s.stretch, s.since, s.stamp))
	}
}

// takeWriters returns those of the open window, and begins the next.
func (a *assembler) takeWriters() position.Writers {
	w := a.writers
	a.writers, a.noted = position.Writers{}, nil
	return w
}
