package query

import (
	"cmp"
	"context"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
)

// Coverage says what an answer lacks, or has at the wrong time. Gaps and Incomplete are never nil.
type Coverage struct {
	Gaps       []mark.Mark `json:"gaps"`            // pending, lost or expired: the traffic is not known, which is not zero
	Incomplete []mark.Mark `json:"incomplete"`      // there is data, but maybe not all
	Notes      []mark.Mark `json:"notes,omitempty"` // see mark.Code.Explains
	// BadClocks is the answer's services that have data in it which may be of a quite different time.
	BadClocks []ledger.BadClock `json:"bad_clocks,omitempty"`
}

// put puts each mark in its list.
func (c *Coverage) put(marks ...mark.Mark) {
	for _, m := range marks {
		switch {
		case m.State != mark.Applied:
			c.Gaps = append(c.Gaps, m)
		case m.Reason.Code.Explains():
			c.Notes = append(c.Notes, m)
		default:
			c.Incomplete = append(c.Incomplete, m)
		}
	}
}

// about is what an answer depends on, and so which marks touch it. The zero value is counts of spans, from sums.
type about struct {
	models   bool          // the models themselves
	details  bool          // profiles or counts by value, from the models or from blocks
	step     time.Duration // that of its points, if it has any
	trees    bool          // which span is under which
	calls    bool
	outgoing bool // calls that are kept in their callees' regions
}

// marks returns an answer's coverage. Every answer gets it here, and adds only what it finds in the rows that it reads.
// It reads no file.
func (s *selection) marks(a about) Coverage {
	c := Coverage{Gaps: []mark.Mark{}, Incomplete: []mark.Mark{}, BadClocks: s.badClocks(s.Service)}
	for _, sc := range s.scopes {
		to := sc.to
		if s.To.IsZero() {
			to = clock.Later(ledger.Ceil(s.engine.Now(), sc.Length), sc.Next)
		}
		switch {
		case a.details:
			c.put(sc.DetailGaps(sc.from, to)...)
			c.put(Widened(sc.Region, sc.CoarseDetails(sc.from, to), a.step, clamp(s.From), clamp(s.To))...)
		case a.models || a.trees:
			c.put(sc.Gaps(sc.from, to, true)...)
		default:
			c.put(sc.Gaps(sc.from, to, false)...)
			c.put(Widened(sc.Region, sc.CoarseRuns(sc.from, to), a.step, clamp(s.From), clamp(s.To))...)
		}
		c.put(sc.Incomplete(sc.from, sc.to)...)
		if a.trees {
			c.put(sc.Misplaced(sc.from, sc.to)...)
			c.put(s.view.Keyless(sc.Region, sc.from, sc.to)...)
		}
		if a.calls {
			c.put(s.view.Unjoined(sc.Region, sc.from, sc.to)...)
		}
		if a.outgoing {
			c.put(s.view.Elsewhere(sc.Region, sc.from, sc.to)...)
		}
	}
	for _, name := range s.Regions {
		if s.view.Region(name) == nil {
			c.put(mark.Mark{Region: name, Start: clamp(s.From), End: clamp(cmp.Or(s.To, s.engine.Now())), State: mark.Pending, Reason: mark.UnknownRegion.Reason()})
		}
	}
	return c
}

// marksByName is marks for an answer about the selected service, and about an operation if one is named, that does not come from series of sums.
// Those say for themselves when a name was folded away.
func (s *selection) marksByName(ctx context.Context, a about, operation string) (Coverage, error) {
	c := s.marks(a)
	folded, err := s.foldedAway(ctx, operation)
	c.put(folded...)
	return c, err
}
