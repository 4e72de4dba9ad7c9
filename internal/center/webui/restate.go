package webui

import (
	"context"
	"fmt"
	"slices"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/query"
	"tracefold/internal/span"
)

// A change is found from single windows of one region, and a page's tables add up whole ranges of several.
// The two give figures that differ a little. So a change's figures are worked out again as the tables do it.

// frame sets the two ranges and the regions that a page compares for a change. all is the page's deliveries.
func (s *server) frame(ctx context.Context, page selection, all []delivery, c *change) (err error) {
	f := page.about(c).Filter
	if len(c.Regions) > 0 && 2*len(c.Regions) <= len(all) {
		c.narrowed, f.Regions = c.Regions, c.Regions
		all = slices.DeleteFunc(slices.Clone(all), func(d delivery) bool { return !slices.Contains(c.Regions, d.Name) })
	}
	c.focus = interval{clock.Later(c.Start, page.From), page.To}
	if c.End.After(c.focus.From) {
		c.focus.To = clock.Earlier(c.End, page.To)
	}
	// It ends with what is delivered. A window that comes between two of a page's requests would make their answers differ.
	delivered := c.focus.From
	for _, d := range all {
		delivered = clock.Later(delivered, d.Next)
	}
	if delivered.After(c.focus.From) {
		c.focus.To = clock.Earlier(commonEnd(all, c.focus), delivered)
	}
	c.Base, err = s.withinLife(ctx, c.Base.in(f))
	return err
}

// restate gives a change the figures of its two ranges. A figure that shows no change there, as when
// healthy regions dilute it, stays that of the worst region.
func (s *server) restate(ctx context.Context, page selection, c *change) error {
	q := page.about(c)
	if c.narrowed != nil {
		q.Regions = c.narrowed
	}
	p, err := s.pair(ctx, c.focus.in(q.Filter), new(c.Base.in(q.Filter)))
	var was, is totals
	if err == nil && p.base != nil {
		if was, err = s.totalsOf(ctx, q, *p.base, c.Cause); err == nil {
			is, err = s.totalsOf(ctx, q, p.now, c.Cause)
		}
	}
	c.Shifts, c.Regional = slices.Clone(c.Shifts), slices.Clone(c.Regional)
	for i, old := range c.Shifts {
		if s, ok := restated(old, &was, &is); ok {
			c.Shifts[i], c.Regional = s, slices.DeleteFunc(c.Regional, func(measure string) bool { return measure == s.Measure })
		}
	}
	return err
}

func restated(old shift, was, is *totals) (s shift, ok bool) {
	if was.seconds == 0 || is.seconds == 0 {
		return old, false
	}
	switch s.Measure = old.Measure; s.Measure {
	case traffic:
		// A change of traffic gives the latest rate. That may be far from the range's mean, as when a service fell and then stopped.
		s.Before, s.After = was.rate, is.rate
		if near := func(a, b float64) bool { return !busier.passed(a, b) && !busier.passed(b, a) }; !near(s.After, old.After) {
			s.After = old.After
			return s, near(s.Before, old.Before)
		}
		return s, true
	case errorShare:
		s.Before, s.After = was.failing, is.failing
		if was.failing < 0 { // the value is new, and is compared with its service
			s.Before = was.errorShare()
		}
		return s, was.Count > 0 && moreErrors.passed(s.Before, s.After)
	case refusedShare:
		s.Before, s.After = share(was.refused, was.Count), share(is.refused, is.Count)
		return s, was.Count > 0 && moreRefused.passed(s.Before, s.After)
	}
	for _, p := range percentiles {
		if p.name == s.Measure {
			s.Before, s.After = float64(was.Durations.Quantile(p.q)), float64(is.Durations.Quantile(p.q))
		}
	}
	return s, was.Count > 0 && slower.passed(s.Before, s.After)
}

// totals is some spans in one range.
type totals struct {
	tally
	refused uint64
	failing float64 // the error share, or that of the spans with a change's cause; -1 if none has it
}

func (s *server) totalsOf(ctx context.Context, q selection, f query.Filter, c cause) (sum totals, _ error) {
	by := split{q.sums(), s.points, func(l query.Labels) rowKey {
		return rowKey{Name: l.Dimensions.Value(span.DimVersion), Role: fmt.Sprint(l.Refused)}
	}}
	by.By = query.ByRefused | query.ByVersion
	parts, err := s.parts(ctx, by, f)
	var own samples
	for _, p := range parts {
		sum.seconds = max(sum.seconds, p.whole.seconds())
		for key, t := range p.rows {
			if sum.add(t); key.Role == fmt.Sprint(true) {
				sum.refused += t.Count
			}
			if c == (cause{span.DimVersion, key.Name}) {
				own = append(own, sample{value: t.errorShare(), weight: float64(t.Count)})
			}
		}
	}
	if err == nil && c.Key != "" && c.Key != span.DimVersion {
		own, err = s.valueSamplesIn(ctx, q, c, parts, rangeOf(f))
	}
	if sum.failing = sum.errorShare(); c.Key != "" {
		if sum.failing = -1; len(own) > 0 {
			sum.failing, _ = own.mean()
		}
	}
	return sum, err
}

// valueSamplesIn returns a value's samples in the windows of a range that a history of it would have.
func (s *server) valueSamplesIn(ctx context.Context, q selection, c cause, regions []part, i interval) (samples, error) {
	each, err := inEach(ctx, regions, func(ctx context.Context, p part) (own samples, _ error) {
		q := q
		q.Filter = i.in(q.Filter)
		h, err := s.history(ctx, p.delivery, q)
		if err != nil {
			return nil, err
		}
		for _, t := range h.tracks(map[string]bool{q.Service: q.role == servedSpans}) {
			v, err := s.readValue(ctx, q, c, t, 0)
			if own = append(own, v.own...); err != nil {
				return nil, err
			}
		}
		return own, nil
	})
	return slices.Concat(each...), err
}
