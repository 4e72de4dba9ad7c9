package position

import (
	"cmp"
	"math"
	"slices"

	"tracefold/internal/link/coverage"
	"tracefold/internal/node/coord"
	"tracefold/internal/span/record"
)

const answerKey = prefix + "answer"

// Answer says how far the region's records agree with what the center counts. It is not in the State, since a write of that undoes a commit that is under way.
type Answer struct {
	Contested int64 `json:"contested"` // the State's, when the region asked
	// Judged is the first window whose model the center did not have then. The region has acted on the standing of all before it.
	Judged int64 `json:"judged"`
	Since  int64 `json:"since,omitempty"` // see coverage.Answer
}

// Put returns the write of a.
func (a *Answer) Put() coord.Op { return coord.Put(answerKey, format.WrapJSON(a)) }

// Judged reports whether the region has heard what became of a window's model, and has not opened since.
func (s *Snapshot) Judged(window int64) bool {
	return s.Answer != nil && s.Answer.Contested == s.State.Contested && window < s.Answer.Judged
}

// AwaitsJudgement reports whether f must not be read yet. Another history may have read it, or counted the same records from their segments.
func (s *Snapshot) AwaitsJudgement(f *Deferred) bool {
	return slices.Min(f.Arrivals) < s.State.Contested && !s.Judged(f.Window)
}

// Waits reports whether the shards must leave a range of a cut unread until the center has answered.
func (s *State) Waits(c *Position, r Range) bool {
	return s.TookOver && cmp.Or(r.Since, c.Since) < s.Contested || r.Found && !s.Cleared.Contains(Covered([]ByteRange{r.Stretch()}))
}

// Waiting reports whether anything Waits.
func (s *Snapshot) Waiting() bool {
	return s.State.TookOver || slices.ContainsFunc(s.Positions, func(c *Position) bool {
		return slices.ContainsFunc(c.Ranges, func(r Range) bool { return s.State.Waits(c, r) })
	})
}

// ToRead returns all that a shard may yet read, or read again, given the cuts from s.Replay on.
func (s *State) ToRead(cuts []*Position) coverage.Ranges {
	var all []ByteRange
	for id, offset := range s.Base {
		all = append(all, ByteRange{id, offset, math.MaxInt64})
	}
	for id, skip := range s.Skipped {
		all = append(all, ByteRange{id, skip.From, math.MaxInt64})
	}
	for _, h := range s.Retained {
		for id, skip := range h.Segments {
			all = append(all, ByteRange{id, skip.From, math.MaxInt64})
		}
	}
	for _, c := range cuts {
		for _, r := range c.Ranges {
			all = append(all, ByteRange{r.Segment, r.From, math.MaxInt64})
		}
	}
	for _, u := range cuts[len(cuts)-1].UnknownLength {
		all = append(all, ByteRange{u.Segment, s.Base[u.Segment], math.MaxInt64})
	}
	ranges := Covered(all)
	for _, f := range s.Deferred {
		ranges = coverage.Union(ranges, f.Covered(record.AllPartitions()))
	}
	return ranges
}
