package analysis

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tracefold/internal/center/ledger"
)

// Which windows a history has depends on its range, and on how long ago the trouble began. Dated from
// those, a change would begin at another time on every page, and slide as it got older. So the history
// of a range only finds changes. Each is then dated from the windows around its own start, which are the same for every range.

const (
	// anchorWindows is the grid of the times around which a change is judged again. Guesses that differ a little then read the same windows.
	anchorWindows = 16
	// maxSettles is how often it is judged again. Each time cuts the doubt of a rough start to a fifth or less.
	maxSettles = 6
)

// settleEach is settle for a change whose regions may turn out to have begun at different times.
func (s *Server) settleEach(ctx context.Context, page selection, c *change) (each []*change, _ error) {
	for {
		settled, err := s.settle(ctx, page, c)
		if err != nil || settled == nil {
			return each, err
		}
		rest := *c
		each, rest.Regions, rest.apart = append(each, settled), except(c.Regions, settled.Regions), union(c.apart, settled.Regions)
		if len(rest.Regions) == 0 || len(rest.Regions) == len(c.Regions) {
			return each, nil
		}
		c = &rest
	}
}

// settle returns a change as the windows around its start have it. It returns nil if they do not bear out a change that is not clear.
func (s *Server) settle(ctx context.Context, page selection, c *change) (*change, error) {
	q, dated := page.about(c), c
	var anchors []time.Time
	for range maxSettles {
		anchor := ledger.Floor(dated.Start, anchorWindows*c.window).Add(anchorWindows / 2 * c.window)
		if slices.ContainsFunc(anchors, anchor.Equal) {
			break
		}
		anchors = append(anchors, anchor)
		near, err := s.judgeAround(ctx, q, anchor, c.window)
		if err != nil {
			return nil, err
		}
		same := dated.among(near)
		if same == nil {
			break
		}
		dated = same
	}
	// A few samples of a time that is past can stand out by chance, where all its windows show nothing.
	if !c.clear && (dated == c || dated.tentative) || dated == c && c.Roughly && c.roughEnd {
		return nil, nil
	}
	settled := *c
	if c.Cause == (cause{}) && dated.Cause != (cause{}) || c.tentative {
		settled.Cause, settled.Region, settled.Shifts, settled.Regional = dated.Cause, dated.Region, dated.Shifts, dated.Regional
	}
	settled.Start, settled.Roughly, settled.Base = dated.Start, dated.Roughly, dated.Base
	if len(dated.Regions) > 0 { // a region with few requests may show it in only one of the two
		settled.Regions = union(except(dated.Regions, c.apart), except(c.Regions, dated.apart))
	}
	if c.End.IsZero() || !c.roughEnd {
		return &settled, nil
	}
	return &settled, s.settleEnd(ctx, q, &settled)
}

// settleEnd dates an end that lies between windows which were not read.
func (s *Server) settleEnd(ctx context.Context, q selection, c *change) error {
	for i := 0; i < maxSettles && c.roughEnd; i++ {
		near, err := s.judgeAround(ctx, q, c.End, c.window)
		same := c.among(near)
		if same == nil || same.End.IsZero() {
			return err
		}
		c.End, c.seen, c.roughEnd = same.End, same.seen, same.roughEnd
	}
	return nil
}

// judgeAround returns the changes that show in the windows on either side of a time. They are shared, so do not change them.
func (s *Server) judgeAround(ctx context.Context, q selection, at time.Time, window time.Duration) ([]*change, error) {
	q.Filter = interval{at.Add(-leastDense * window), at}.in(q.Filter)
	version, err := s.historyVersion(ctx, q)
	if err != nil {
		return nil, err
	}
	return shared(ctx, s.engine, s.onsets, "onsets "+version, func() ([]*change, error) {
		all, err := s.reached(ctx, q.Filter)
		if err != nil {
			return nil, err
		}
		found, _, err := s.judge(ctx, all, q, at.Add((ahead+1)*window))
		return found, err
	})
}

// among returns this change as other windows gave it, or nil: of those that it may be, the one that begins nearest to it.
// One of another cause is another change.
func (c *change) among(others []*change) *change {
	for _, fits := range []func(*change) bool{
		func(o *change) bool { return o.Cause == c.Cause && (c.tentative || !o.tentative) },
		func(o *change) bool { return !o.tentative && (o.Cause == cause{} && c.clear || c.Cause == cause{}) },
	} {
		if like := slices.DeleteFunc(slices.Clone(others), func(o *change) bool { return !fits(o) || !c.mayBe(o) }); len(like) > 0 {
			return slices.MinFunc(like, func(a, b *change) int { return cmp.Compare(a.Start.Sub(c.Start).Abs(), b.Start.Sub(c.Start).Abs()) })
		}
	}
	return nil
}

// mayBe reports whether a change that other windows gave may be this one: it is like it, and in one of its regions.
func (c *change) mayBe(o *change) bool { return c.isLike(o) && c.sharesRegion(o) }

// isLike reports whether two changes are of the same kind, at the same time.
func (c *change) isLike(o *change) bool {
	return c.overlaps(o) && slices.ContainsFunc(o.Shifts, c.Shifts[0].isLike)
}

func (c *change) overlaps(o *change) bool { return o.Start.Before(c.seen) && c.Start.Before(o.seen) }

func (c *change) sharesRegion(o *change) bool {
	return len(c.Regions) == 0 || len(o.Regions) == 0 || slices.ContainsFunc(c.Regions, func(r string) bool { return slices.Contains(o.Regions, r) })
}

// isLike reports whether two shifts are of one measure and go the same way. All percentiles count as one.
func (s shift) isLike(o shift) bool { return s.isLatency() && o.isLatency() || s.agrees([]shift{o}) }
