package analysis

import (
	"context"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
)

// comparison is the two ranges, and the regions, that every card and table of a service's pages is about.
// It is decided here alone, so that no two parts of a page take different ones.
type comparison struct {
	Change *int      `json:"change"` // the index of the change that it is about, if any
	Focus  interval  `json:"focus"`
	Base   *interval `json:"base"`
	Since  time.Time `json:"since,omitzero"` // when the change began, or the moment that the operator chose
	// Regions is those that changed, if the page has others. Healthy ones would only dilute the answers.
	Regions []string `json:"regions"`
	// Unknown is the regions that delivered too little of one of the two ranges to compare them.
	Unknown []string `json:"unknown"`
}

// wish is what the operator asked to compare. If it is zero, that is the foremost change with its usual time.
type wish struct {
	nothing bool
	base    *interval
	since   time.Time // to split the range at
	// around is when a change began on the page that led here. This subject's own may have begun at another time.
	around time.Time
	// aroundIn is the regions of that change, if it was this service's. Another region may have trouble of its own at that time.
	aroundIn []string
}

// compare decides a page's comparison, given its changes.
func (s *Server) compare(ctx context.Context, page query.Filter, changes []*change, w wish) (comparison, error) {
	c, err := s.ranges(ctx, page, changes, w)
	if c.Unknown = []string{}; err != nil || c.Base == nil {
		return c, err
	}
	if len(c.Regions) > 0 {
		page.Regions = c.Regions
	}
	p, err := s.pair(ctx, c.Focus.in(page), new(c.Base.in(page)))
	c.Unknown = list(p.uncompared)
	return c, err
}

// ranges chooses a comparison's ranges and regions.
func (s *Server) ranges(ctx context.Context, page query.Filter, changes []*change, w wish) (c comparison, _ error) {
	c = comparison{Focus: rangeOf(page), Base: w.base, Regions: []string{}}
	regions, err := s.regions(ctx, page)
	if err != nil || w.nothing {
		return c, err
	}
	if w.base == nil {
		window := longestWindow(regions)
		i, split := w.choose(changes, c.Focus, window)
		if i >= 0 {
			chosen := changes[i]
			return comparison{Change: &i, Focus: chosen.focus, Base: &chosen.Base, Since: chosen.Start, Regions: list(chosen.narrowed)}, nil
		}
		if split.IsZero() {
			return c, nil
		}
		// Trouble seldom begins on the dot, and a little of it in the baseline would make it look usual.
		c.Base = &interval{page.From, clock.Later(split.Add(-window), page.From.Add(window))}
		c.Focus.From, c.Since = split, split
	}
	base, err := s.withinLife(ctx, c.Base.in(page))
	c.Base = &base
	return c, err
}

// choose returns the index of the change to compare. If it is -1, split is the moment to split the range at, if any.
func (w wish) choose(changes []*change, page interval, window time.Duration) (index int, split time.Time) {
	inside := func(t time.Time) bool { return t.After(page.From) && t.Before(page.To) }
	if !w.since.IsZero() {
		split = ledger.Floor(w.since, window)
		if i := slices.IndexFunc(changes, func(c *change) bool { return c.Start.Equal(split) }); i >= 0 || inside(split) {
			return i, split
		}
	} else if !w.around.IsZero() {
		split, index = ledger.Floor(w.around, window), -1
		for i, c := range changes {
			if c.sharesRegion(&change{Regions: w.aroundIn}) && (c.End.IsZero() || !c.End.Before(split)) && (index < 0 || c.Start.Sub(split).Abs() < changes[index].Start.Sub(split).Abs()) {
				index = i
			}
		}
		if index >= 0 || inside(split) {
			return index, split
		}
	}
	return min(len(changes), 1) - 1, time.Time{}
}

func longestWindow(regions []query.Region) (window time.Duration) {
	for _, r := range regions {
		window = max(window, r.Window)
	}
	if window == 0 {
		return time.Minute
	}
	return window
}

// withinLife returns the part of a baseline that follows its service's first window, in the region where it began last.
// With the time before that, steady traffic would read as a rise.
func (s *Server) withinLife(ctx context.Context, base query.Filter) (interval, error) {
	part := rangeOf(base)
	base.Dimensions, base.Kind = nil, "" // a value or an operation that is new is a true change
	regions, err := s.regions(ctx, base)
	if err != nil {
		return part, err
	}
	counts := func(region string, i interval, step time.Duration) []query.Point {
		f := i.in(base)
		f.Regions = []string{region}
		var answer *query.Sums
		if err == nil {
			answer, err = s.engine.Sums(ctx, query.SumsQuery{Filter: f, Step: step, CountsOnly: true})
		}
		if err != nil || len(answer.Series) == 0 {
			return nil
		}
		return answer.Series[0].Points
	}
	step := stepFor(base, regions)
	for _, r := range regions {
		// A job may be idle for hours.
		earlier := func(reach time.Duration) bool {
			return counts(r.Name, interval{base.From.Add(-reach), ledger.Floor(base.From, r.Window)}, 0) != nil
		}
		if r.Epoch == 0 || earlier(2*r.Window) || earlier(leastReach) {
			continue
		}
		points := counts(r.Name, rangeOf(base), step)
		if len(points) > 0 {
			points = counts(r.Name, interval{points[0].Start, points[0].Start.Add(step)}, query.PerWindow)
		}
		if len(points) > 0 && points[0].Start.Add(r.Window).Before(part.To) {
			part.From = clock.Later(part.From, points[0].Start.Add(r.Window))
		}
	}
	return part, err
}
