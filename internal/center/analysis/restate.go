package analysis

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/query"
	"tracefold/internal/span"
)

// A change is found from single windows of one region, and a page's tables add up whole ranges of several.
// The two give figures that differ a little. So a change's figures are worked out again as the tables do it.

// frame sets the two ranges and the regions that a page compares for a change. all is the page's deliveries.
func (s *Server) frame(ctx context.Context, page selection, all []delivery, c *change) (err error) {
	f := page.about(c).Filter
	if len(c.Regions) > 0 && len(c.Regions) < len(all) {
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

// restate gives a change the figures of its two ranges, in its regions. If those hide a measure's shift, as when they differ
// widely, it gives that of the worst region. Only a change with nothing to compare keeps the figures that it was found by.
func (s *Server) restate(ctx context.Context, page selection, c *change) error {
	q := page.about(c)
	if c.narrowed != nil {
		q.Regions = c.narrowed
	}
	whole, err := s.contrast(ctx, q, c)
	if err != nil {
		return err
	}
	q.Regions = []string{c.Region}
	worst := sync.OnceValues(func() (*contrast, error) { return s.contrast(ctx, q, c) })
	shifts, regional := slices.Clone(c.Shifts), []string{}
	for i, old := range c.Shifts {
		source, isRegional := whole, false
		if _, _, shows := whole.restated(old); !shows && slices.Contains(c.Regional, old.Measure) && slices.Contains(c.Regions, c.Region) {
			own, err := worst()
			if err != nil {
				return err
			}
			if _, known, shows := own.restated(old); shows || !known {
				source, isRegional = own, len(c.Regions) > 1
			}
		}
		if now, known, _ := source.restated(old); known {
			shifts[i], c.Latest = now, c.Latest || now.Measure == traffic && now.After != source.is.rate
		}
		if isRegional {
			regional = append(regional, shifts[i].Measure)
		}
	}
	c.Shifts, c.Regional, c.Without = shifts, regional, except(whole.without, except(whole.without, c.present))
	return nil
}

// latestWindows is how many of a change's last windows give its latest traffic.
const latestWindows = 3

// contrast is some regions' spans in a change's two ranges.
type contrast struct {
	was, is totals
	latest  totals   // of a change in traffic
	without []string // as in pairing
}

func (s *Server) contrast(ctx context.Context, q selection, c *change) (*contrast, error) {
	p, err := s.pair(ctx, c.focus.in(q.Filter), new(c.Base.in(q.Filter)))
	both := &contrast{without: p.without}
	if err != nil || p.base == nil {
		return both, err
	}
	var errs [3]error
	both.was, errs[0] = s.totalsOf(ctx, q, *p.base, c.Cause)
	both.is, errs[1] = s.totalsOf(ctx, q, p.now, c.Cause)
	p.now.From = clock.Later(p.now.To.Add(-latestWindows*c.window), p.now.From.Add(c.window))
	if p.now.From.Before(p.now.To) && slices.ContainsFunc(c.Shifts, func(s shift) bool { return s.Measure == traffic }) {
		both.latest, errs[2] = s.totalsOf(ctx, q, p.now, cause{})
	}
	return both, cmp.Or(errs[:]...)
}

// restated returns the figures of a shift's measure, if they are known, and whether they show such a shift.
func (c *contrast) restated(old shift) (s shift, known, shows bool) {
	was, is := &c.was, &c.is
	known = was.seconds > 0 && is.seconds > 0 && (old.Measure == traffic || was.Count > 0 && is.Count > 0)
	switch s.Measure = old.Measure; s.Measure {
	case traffic:
		s.Before, s.After = was.rate, is.rate
		// A service that fell and then stopped has no traffic, whatever its mean.
		if last := &c.latest.tally; last.seconds > 0 && (last.Count == 0 || tableSigmas.busier(last, &is.tally) || tableSigmas.busier(&is.tally, last)) {
			s.After = last.rate
		}
		shows = s.isLike(old)
	case errorShare:
		s.Before, s.After = was.failing, is.failing
		// A value that is new, or a bad canary that has been rolled out, is compared with its service.
		if was.failing < 0 || !moreErrors.passed(was.failing, is.failing) {
			s.Before = was.errorShare()
		}
		known, shows = known && is.failing >= 0, moreErrors.passed(s.Before, s.After)
	case refusedShare:
		s.Before, s.After = was.refusedShare(), is.refusedShare()
		shows = moreRefused.passed(s.Before, s.After)
	default:
		s, shows = c.slowdown(old)
	}
	return s, known, known && shows
}

// slowdown returns the percentile whose rise in the tables hurts most. If they show none, it returns that of the old shift.
func (c *contrast) slowdown(old shift) (s shift, shows bool) {
	inTable, worst := tableSigmas.shifts(&c.was.tally, &c.is.tally), 0.0
	for _, p := range percentiles {
		now := shift{p.name, float64(c.was.Durations.Quantile(p.q)), float64(c.is.Durations.Quantile(p.q))}
		if harm := slowHarm(p.q, now.Before, now.After); harm > worst && slices.Contains(inTable, now) {
			s, worst = now, harm
		} else if worst == 0 && p.name == old.Measure {
			s = now
		}
	}
	return s, slower.passed(s.Before, s.After)
}

// totals is some spans in one range.
type totals struct {
	tally
	failing float64 // the error share, or that of the spans with a change's cause; -1 if none has it
}

func (s *Server) totalsOf(ctx context.Context, q selection, f query.Filter, c cause) (sum totals, _ error) {
	by := split{q.sums(), s.points, func(l query.Labels) rowKey {
		return rowKey{Name: l.Dimensions.Value(span.DimVersion)}
	}}
	by.By = query.ByRefused | query.ByVersion
	parts, err := s.parts(ctx, by, f)
	var own samples
	for _, p := range parts {
		sum.seconds = max(sum.seconds, p.whole.seconds())
		for key, t := range p.rows {
			if sum.add(t); c == (cause{span.DimVersion, key.Name}) {
				own = append(own, sample{value: t.errorShare(), weight: t.Spans})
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
func (s *Server) valueSamplesIn(ctx context.Context, q selection, c cause, regions []part, i interval) (samples, error) {
	each, err := inEach(ctx, regions, func(ctx context.Context, p part) (own samples, _ error) {
		q := q
		q.Filter = i.in(q.Filter)
		h, err := s.history(ctx, p.delivery, q)
		if err != nil {
			return nil, err
		}
		for _, t := range h.tracks(map[string]bool{q.Service: q.role == servedSpans}) {
			v, err := s.readValue(ctx, q, c, t, 0)
			if err != nil {
				return nil, err
			}
			for _, one := range v.own {
				own = append(own, sample{value: one.value, weight: one.stands})
			}
		}
		return own, nil
	})
	return slices.Concat(each...), err
}
