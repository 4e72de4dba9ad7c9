package analysis

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/query"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// A bad deploy soon reaches every request, and then no healthy version runs beside it to be compared with.
// So a version that is new is compared with the versions that ran before it. This reads only sums,
// which have every version's errors and durations, and which are kept long after the models.

// byVersion is the spans of some time, by version and then by region.
type byVersion map[string]map[string]*tally

func (s *Server) spansByVersion(ctx context.Context, q selection, i interval) (byVersion, error) {
	all, sums := byVersion{}, q.sums()
	if !i.From.Before(i.To) {
		return all, nil
	}
	sums.Filter, sums.By = i.in(sums.Filter), query.ByRegion|query.ByVersion|query.ByRefused
	points, err := s.points(ctx, sums)
	for _, p := range points {
		version := p.Dimensions.Value(span.DimVersion)
		if all[version] == nil {
			all[version] = map[string]*tally{}
		}
		all[version][p.Region] = cmp.Or(all[version][p.Region], &tally{})
		all[version][p.Region].add(&p.tally)
	}
	return all, err
}

func (all byVersion) versions() []string { return slices.Sorted(maps.Keys(all)) }

// sum adds up some versions in some regions.
func (all byVersion) sum(versions, regions []string) *tally {
	sum := &tally{}
	for _, version := range versions {
		for _, region := range regions {
			if t := all[version][region]; t != nil {
				sum.add(t)
			}
		}
	}
	return sum
}

// share is a version's part of the spans in some regions.
func (all byVersion) share(version string, regions []string) float64 {
	var own, total float64
	for _, v := range all.versions() {
		for _, region := range regions {
			if t := all[v][region]; t != nil {
				if total += t.Spans; v == version {
					own += t.Spans
				}
			}
		}
	}
	return share(own, total)
}

// deploy is a version that is new in some range.
type deploy struct {
	version string
	regions []string // those that run it
	share   float64  // of their spans in the range
	// own is its spans in the range, and usual those of the older versions before the range.
	own, usual *tally
	// worse is the ways in which it is clearly worse than those were, by its own fault.
	worse []shift
}

// deploys returns the versions that have at least twice the share of a range's spans that they had before it.
// Trouble may have begun in the window that follows before.
func (s *Server) deploys(ctx context.Context, q selection, before, during interval, window time.Duration) (found []deploy, _ error) {
	was, err := s.spansByVersion(ctx, q, before)
	if err != nil {
		return nil, err
	}
	is, err := s.spansByVersion(ctx, q, during)
	old := was.versions()
	for _, version := range is.versions() {
		d := deploy{version: version, regions: slices.Sorted(maps.Keys(is[version]))}
		if d.share = is.share(version, d.regions); version != "" && 2*was.share(version, d.regions) <= d.share {
			found, old = append(found, d), except(old, []string{version})
		}
	}
	if len(found) == 0 || err != nil {
		return nil, err
	}
	// Where each build has a version of its own, the busiest will do.
	const maxDeploys = 8
	slices.SortStableFunc(found, func(a, b deploy) int { return cmp.Compare(b.share, a.share) })
	found = first(found, maxDeploys)
	course := course{old: old, was: was, is: is}
	if course.opening, err = s.spansByVersion(ctx, q, interval{before.To, during.From.Add(window)}); err != nil {
		return nil, err
	}
	course.since, err = s.spansByVersion(ctx, q, interval{before.To.Add(window), during.To})
	for i := range found {
		d := &found[i]
		d.own, d.usual = is.sum([]string{d.version}, d.regions), was.sum(old, d.regions)
		d.worse = course.broughtBy(d)
	}
	// A later version may only have kept the fault of the one that was there when the trouble began.
	later := func(d deploy) int { return 1 - min(len(course.opening[d.version]), 1) }
	slices.SortStableFunc(found, func(a, b deploy) int { return later(a) - later(b) })
	return found, err
}

// course is how each version fared before some trouble and during it.
type course struct {
	old     []string // the versions that are not new
	was, is byVersion
	// The trouble's first window may have only a part of it. opening ends with that window, and since begins after it.
	opening, since byVersion
}

// broughtBy returns the rises that came with a version.
func (c course) broughtBy(d *deploy) (brought []shift) {
	// Where regions differ, a version that runs more in a slow one is slower in all together.
	var regional []shift
	for region := range slices.Chunk(d.regions, 1) {
		regional = append(regional, sigmas(1).shifts(c.was.sum(c.old, region), c.is.sum([]string{d.version}, region))...)
	}
	var cleared []shift
	for _, rise := range tableSigmas.shifts(d.usual, d.own) {
		switch {
		case rise.After <= rise.Before || !rise.agrees(regional):
		case slices.ContainsFunc(cleared, rise.isLike): // a few spans can clear it of a low percentile, and not of a high one
		case c.clears(d, rise):
			cleared = append(cleared, rise)
		default:
			brought = append(brought, rise)
		}
	}
	return brought
}

// clears reports whether a rise did not come with a version, as when a database failed during the rollout.
func (c course) clears(d *deploy, rise shift) bool {
	// rose returns what part of the rise lies between two sets of spans.
	rose := func(from, to *tally) float64 {
		for _, s := range tableSigmas.shifts(from, to) {
			if s.Measure == rise.Measure {
				return (s.After - s.Before) / (rise.After - rise.Before)
			}
		}
		return 0
	}
	version, older := []string{d.version}, c.since.sum(c.old, d.regions)
	var elsewhere []string
	for _, v := range c.old {
		elsewhere = union(elsewhere, except(slices.Collect(maps.Keys(c.since[v])), d.regions))
	}
	ranWell := rose(c.was.sum(version, d.regions), d.own) >= 0.75
	olderToo := rose(d.usual, older) >= min(0.5, share(d.own.Spans, older.Spans))
	elsewhereToo := rose(c.was.sum(c.old, elsewhere), c.since.sum(c.old, elsewhere)) >= 0.5
	early := rose(d.usual, c.opening.sum(c.old, d.regions))
	cameLater := early >= 0.5 || early >= 0.1 && c.opening.sum(version, d.regions).Count == 0
	return ranWell || olderToo || elsewhereToo || cameLater
}

// blameDeploy names the version that brought a change, if one did. The change then begins with that version's
// first requests, since those of a slow rollout are too few to show in their service's figures.
func (s *Server) blameDeploy(ctx context.Context, page selection, c *change) error {
	if c.New || c.Cause.Key == span.DimVersion || !slices.ContainsFunc(c.Shifts, func(s shift) bool { return s.Measure != traffic }) {
		return nil
	}
	q := page.about(c)
	if len(c.Regions) > 0 {
		q.Regions = c.Regions
	}
	during := interval{c.Start, clock.Earlier(c.seen, c.Start.Add(valueBaseline*c.window))}
	all, err := s.deploys(ctx, q, interval{c.Base.From, c.Start}, during, c.window)
	for _, d := range all {
		// A change's errors are shown as those of its cause.
		// A value that is named already yields only to a version that is on most spans and fails about as often, such as its pod's.
		needed := c.Shifts
		if i := slices.IndexFunc(c.Shifts, func(s shift) bool { return s.Measure == errorShare }); i >= 0 {
			needed = c.Shifts[i : i+1]
		}
		yields := c.Cause == cause{} || d.share >= 0.5 && d.own.errorShare() >= needed[0].After*2/3
		if !yields || !slices.ContainsFunc(needed, func(s shift) bool { return slices.ContainsFunc(d.worse, s.isLike) }) {
			continue
		}
		arrived, ok, err := s.arrival(ctx, q, d.version, c)
		if err != nil {
			return err
		}
		if !ok {
			continue
		}
		c.byTiming = c.Cause == cause{}
		if c.Cause = (cause{span.DimVersion, d.version}); arrived.Before(c.Start) && arrived.Add(-c.window).After(c.Base.From) {
			c.Start, c.Base.To = arrived, clock.Earlier(c.Base.To, arrived.Add(-c.window))
		}
		break
	}
	return err
}

// hasNewVersion reports whether a track has a version around a change's start that it did not have some time before.
func (t *track) hasNewVersion(start time.Time) bool {
	at := t.index(start)
	earlier := max(at-valueBaseline, slices.IndexFunc(t.readings, func(r reading) bool { return r.count > 0 }))
	for c, windows := range t.values {
		if c.Key == span.DimVersion && len(windows.between(at, at+2)) > 0 && len(windows.between(earlier, earlier+1)) == 0 {
			return true
		}
	}
	return false
}

// arrival returns the first of the windows in a row that have a version, up to a change's start.
// For a version that was there long before, that is the start itself. It is not ok if the version came only later.
func (s *Server) arrival(ctx context.Context, q selection, version string, c *change) (_ time.Time, ok bool, _ error) {
	sums, around := q.sums(), interval{c.Start.Add(-valueBaseline * c.window), c.Start.Add(2 * c.window)}
	sums.Filter, sums.By, sums.Step, sums.CountsOnly = around.in(sums.Filter), query.ByVersion, query.PerWindow, true
	points, err := s.points(ctx, sums)
	has := func(window time.Time) bool {
		return slices.ContainsFunc(points, func(p point) bool { return p.start.Equal(window) && p.Dimensions.Value(span.DimVersion) == version })
	}
	arrived := c.Start
	for has(arrived.Add(-c.window)) {
		arrived = arrived.Add(-c.window)
	}
	if arrived.Equal(around.From) {
		arrived = c.Start
	}
	return arrived, has(c.Start) || has(c.Start.Add(c.window)), err
}

// findings returns a deploy as a value that fails and as one that is slow, if it is so.
func (d deploy) findings() (failing, slow []suspect) {
	f := values.Finding{
		Key: span.DimVersion, Value: d.version, Resource: true, New: true, Spans: d.own.Count, Share: d.share, Errors: d.own.Errors,
		ErrorRate: d.own.errorShare(), UsualErrorRate: d.usual.errorShare(), Estimated: d.own.Sampled,
	}
	evidence := func(before, after float64) float64 {
		n, m := float64(d.usual.Count), float64(d.own.Count)
		return likelihood(before*n, n) + likelihood(after*m, m) - likelihood(before*n+after*m, n+m)
	}
	for _, s := range d.worse {
		switch f := f; {
		case s.Measure == errorShare:
			f.Evidence = evidence(s.Before, s.After)
			failing = append(failing, suspect{Finding: f})
		case s.isLatency() && slow == nil: // the lowest percentile
			limit := hist.Index(int64(s.Before * slower.ratio))
			f.Evidence, f.P99 = evidence(d.usual.shareFrom(limit), d.own.shareFrom(limit)), d.own.Durations.Quantile(0.99)
			f.Slowdown = max(share(float64(d.own.Durations.Quantile(0.5)), float64(d.usual.Durations.Quantile(0.5))), 1)
			slow = append(slow, suspect{Finding: f})
		}
	}
	return failing, slow
}
