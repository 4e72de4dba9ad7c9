package shard

import (
	"slices"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/link/spool"
)

// Writers is whose segments a window has taken new data from. The center tells by that whether two models may hold the same data.
type Writers struct {
	Names   []string `json:"names"`
	Arrived int64    `json:"arrived"` // the earliest that any of that data can have arrived
}

// note takes data from a stretch of a segment, or from a file of records that were set aside if that is nil.
func (w *Writers) note(stretch *Skip, since int64) {
	name := spool.AnyWriter
	if stretch != nil {
		name = stretch.Segment.Writer()
	}
	w.Add(Writers{[]string{name}, since})
}

// Add joins other to w. The names stay in order.
func (w *Writers) Add(other Writers) {
	if len(other.Names) > 0 && (len(w.Names) == 0 || other.Arrived < w.Arrived) {
		w.Arrived = other.Arrived
	}
	for _, name := range other.Names {
		if i, found := slices.BinarySearch(w.Names, name); !found {
			w.Names = slices.Insert(w.Names, i, name)
		}
	}
}

// noteWriter adds a source's writer to the open window's, if any of some verdicts on its spans is New.
// A source has many runs, so all but its first cost only a comparison.
func (a *assembler) noteWriter(s *source, verdicts []dedup.Verdict) {
	for len(a.noted) <= s.number {
		a.noted = append(a.noted, origin{})
	}
	if a.noted[s.number] != s.origin && slices.Contains(verdicts, dedup.New) {
		a.noted[s.number] = s.origin
		a.writers.note(s.stretch, s.since)
	}
}

// takeWriters returns those of the open window, and begins the next.
func (a *assembler) takeWriters() Writers {
	w := a.writers
	a.writers, a.noted = Writers{}, nil
	return w
}
