package analysis

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
)

// interval is the time [From, To).
type interval struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

func rangeOf(f query.Filter) interval { return interval{f.From, f.To} }

// in returns f for this time.
func (i interval) in(f query.Filter) query.Filter {
	f.From, f.To = i.From, i.To
	return f
}

// intervals are in order, and do not overlap.
type intervals []interval

func (all intervals) without(cut interval) (left intervals) {
	for _, i := range all {
		left = left.and(i.From, clock.Earlier(i.To, cut.From)).and(clock.Later(i.From, cut.To), i.To)
	}
	return left
}

func (all intervals) withoutAll(cuts intervals) intervals {
	for _, cut := range cuts {
		all = all.without(cut)
	}
	return all
}

// widened returns the intervals as a function aligns them, with those joined that then overlap.
func (all intervals) widened(align func(from, to time.Time) (time.Time, time.Time)) (wide intervals) {
	for _, i := range all {
		if from, to := align(i.From, i.To); len(wide) > 0 && from.Before(wide[len(wide)-1].To) {
			wide[len(wide)-1].To = to
		} else {
			wide = wide.and(from, to)
		}
	}
	return wide
}

func (all intervals) and(from, to time.Time) intervals {
	if from.Before(to) {
		return append(all, interval{from, to})
	}
	return all
}

func (all intervals) within(limits interval) (part intervals) {
	for _, i := range all {
		part = part.and(clock.Later(i.From, limits.From), clock.Earlier(i.To, limits.To))
	}
	return part
}

func (all intervals) seconds() (sum float64) {
	for _, i := range all {
		sum += i.To.Sub(i.From).Seconds()
	}
	return sum
}

// delivery is what one region delivered of a range. Every rate, chart, comparison
// and claim of a change rests on it, and on no other idea of a gap.
type delivery struct {
	query.Region
	// whole is the windows that are applied and not marked incomplete. Only they give a rate, or show that there was no traffic.
	whole intervals
	// short is those that may hold some of their spans: the incomplete ones, and those before the region's first.
	short intervals
	// lost is those without a model. Spans that came late for them count, but give no rate.
	lost intervals
	// filled is the end of the windows that are not still filling.
	filled time.Time
	// peers is all regions, selected or not.
	peers []query.Region
	now   time.Time // by the center's clock
	// align widens a range to the steps in which the answer's data is kept.
	align func(from, to time.Time) (time.Time, time.Time)
}

// deliveries returns those of the regions that a filter selects.
func (s *Server) deliveries(ctx context.Context, f query.Filter) ([]delivery, error) {
	regions, err := s.regions(ctx, f)
	if err != nil {
		return nil, err
	}
	peers, err := s.allRegions(ctx)
	if err != nil {
		return nil, err
	}
	coverage, err := s.coverage(ctx, f, regions)
	all := make([]delivery, len(regions))
	for i, r := range regions {
		align := r.Align
		if s.needsDetails {
			align = r.AlignDetails
		}
		from, to := align(f.From, f.To)
		applied := intervals{}.and(from, clock.Earlier(to, r.Next))
		applied = without(applied, r.Name, coverage.Gaps)
		d := delivery{r, without(applied.within(interval{r.First, r.Next}), r.Name, coverage.Incomplete), applied, nil, r.Next, peers, s.engine.Now(), align}
		for _, gap := range coverage.Gaps {
			if gap.Region == r.Name && gap.State == ledger.Lost {
				d.lost = d.lost.and(gap.Start, gap.End)
			}
		}
		for _, run := range coverage.Incomplete {
			if run.Region == r.Name && run.Reason.Code == mark.Filling {
				d.filled = run.Start
			}
		}
		// A long step cannot tell the spans of its whole windows from those of the others, nor from those that came late for lost ones.
		d.whole = d.whole.withoutAll(applied.withoutAll(d.whole).widened(align)).withoutAll(d.lost.widened(align))
		d.short = applied.withoutAll(d.whole)
		all[i] = d
	}
	return all, err
}

// ofModels returns the server for an answer that sums cannot give. To it, a window that has only its sums is a gap.
func (s *Server) ofModels() *Server {
	strict := *s
	strict.needsModels = true
	return &strict
}

// ofDetails is ofModels for profiles and counts by value, which blocks keep for longer.
func (s *Server) ofDetails() *Server {
	strict := *s
	strict.needsDetails = true
	return &strict
}

// coverage also has the windows that are incomplete for one service alone: those that are
// still filling, those that folded it away, and those with spans that a filter on dimensions cannot judge.
func (s *Server) coverage(ctx context.Context, f query.Filter, regions []query.Region) (query.Coverage, error) {
	if f.Service == "" {
		return s.engine.Coverage(ctx, f)
	}
	answer, err := s.engine.Sums(ctx, query.SumsQuery{Filter: f, By: query.ByRegion, Step: stepFor(f, regions), CountsOnly: true})
	if err != nil {
		return query.Coverage{}, err
	}
	c := answer.Coverage
	if s.needsDetails {
		details, err := s.engine.DetailCoverage(ctx, f)
		if err != nil {
			return c, err
		}
		c.Gaps, c.Incomplete = details.Gaps, append(c.Incomplete, details.Incomplete...)
	}
	if s.needsModels {
		windows, err := s.engine.States(ctx, f)
		if err != nil {
			return c, err
		}
		for _, w := range windows {
			if w.SumsOnly {
				c.Gaps = append(c.Gaps, ledger.Range{Region: w.Region, Start: w.Start, End: w.End})
			}
		}
	}
	for _, r := range regions {
		late, err := s.lateness(ctx, r, f)
		if err != nil {
			return c, err
		}
		if d := late[f.Service]; d > 0 {
			c.Incomplete = append(c.Incomplete, ledger.Range{Region: r.Name, Start: r.Next.Add(-d), End: r.Next, Reason: mark.Filling.Reason()})
		}
	}
	return c, nil
}

// lateness returns how much of a region's last windows is still filling, for those of f's services that are late.
func (s *Server) lateness(ctx context.Context, r query.Region, f query.Filter) (map[string]time.Duration, error) {
	return query.Read(ctx, s.engine, func(ctx context.Context, n *query.Snapshot) (map[string]time.Duration, error) {
		i := slices.IndexFunc(n.Regions, func(o *ledger.Region) bool { return o.Name == r.Name })
		if i < 0 || r.Epoch == 0 || !f.To.After(r.Next.Add(-query.LateReach)) {
			return nil, nil
		}
		return n.Lateness(n.Regions[i], query.SumsQuery{Filter: query.Filter{Service: f.Service}, By: query.ByService}).Filling(ctx)
	})
}

func without(all intervals, region string, runs []ledger.Range) intervals {
	for _, run := range runs {
		if run.Region == region {
			all = all.without(interval{run.Start, run.End})
		}
	}
	return all
}

// only returns f for this region alone.
func (d delivery) only(f query.Filter) query.Filter {
	f.Regions = []string{d.Name}
	return f
}

// begun is false for a range that ends before the region's first window: nothing of it is missing there.
func (d delivery) begun(i interval) bool { return d.Epoch > 0 && i.To.After(d.First) }

// unrated names the regions that have no whole window in a range, so that nothing can be said of their traffic.
func unrated(all []delivery, i interval) []string {
	names := []string{}
	for _, d := range all {
		if d.begun(i) && len(d.whole.within(i)) == 0 {
			names = append(names, d.Name)
		}
	}
	return names
}

// tallies answers q, which has no Step, for one region. Counts and durations are of all that
// was delivered, as in the API. Rates are of the whole windows, or of the incomplete ones if there are only those.
func (d delivery) tallies(ctx context.Context, read source, q query.SumsQuery) (map[query.Labels]*tally, error) {
	q.Filter = d.only(q.Filter)
	q.From, q.To = d.align(q.From, q.To)
	points, err := read(ctx, q)
	all, rated := map[query.Labels]*tally{}, map[query.Labels]float64{}
	for i, p := range points {
		all[p.Labels], rated[p.Labels] = &points[i].tally, p.Spans
	}
	q.CountsOnly = true
	unrated := d.lost.widened(d.align).withoutAll(d.short.widened(d.align))
	if len(d.whole) > 0 {
		unrated = slices.Concat(unrated, d.short.widened(d.align))
	}
	for i := 0; i < len(unrated) && err == nil; i++ {
		q.Filter = unrated[i].in(q.Filter)
		points, err = read(ctx, q)
		for _, p := range points {
			rated[p.Labels] -= min(rated[p.Labels], p.Spans)
		}
	}
	for labels, t := range all {
		if seconds := d.whole.seconds(); seconds > 0 {
			t.rate, t.seconds = float64(rated[labels])/seconds, seconds
		} else if seconds = d.short.seconds(); seconds > 0 {
			t.shortRate = float64(rated[labels]) / seconds
		}
	}
	return all, err
}

// lacks says which regions a table's figures do not have in full.
type lacks struct {
	Without []string `json:"without"` // no figure has anything of these
	Short   []string `json:"short"`   // every figure has what these delivered, but all their windows are incomplete
}

// add notes a region if it has no whole window in a range. counted is whether the table has spans of it.
func (l *lacks) add(d delivery, i interval, counted bool) (lacking bool) {
	names := unrated([]delivery{d}, i)
	if counted {
		l.Short = append(l.Short, names...)
	} else {
		l.Without = append(l.Without, names...)
	}
	return len(names) > 0
}

// pairing is a range and its baseline, narrowed to what can be compared.
type pairing struct {
	now  query.Filter
	base *query.Filter // nil if there is none, or nothing of it compares
	// without is the regions that are left out of both.
	without []string
	// uncompared is the regions that lack much of either range. They are left out, unless that leaves none.
	uncompared []string
}

// pair leaves out the regions that lack much of either range. With them, a gap would read as
// less traffic, and another mix of quick and slow regions as a change in latency.
func (s *Server) pair(ctx context.Context, now query.Filter, base *query.Filter) (pairing, error) {
	p := pairing{now: now, without: []string{}}
	if base == nil {
		return p, nil
	}
	is, err := s.deliveries(ctx, now)
	if err != nil {
		return p, err
	}
	was, err := s.deliveries(ctx, *base)
	if err != nil {
		return p, err
	}
	now.To = commonEnd(is, rangeOf(now))
	var kept, left []string
	for i, d := range is {
		if hasMost(is, i, rangeOf(now)) && hasMost(was, i, rangeOf(*base)) {
			kept = append(kept, d.Name)
		} else if d.begun(rangeOf(now)) {
			left = append(left, d.Name)
		}
	}
	if p.uncompared = left; len(kept) == 0 {
		return p, nil
	}
	p = pairing{now, new(*base), list(left), left}
	p.now.Regions, p.base.Regions = kept, kept
	return p, nil
}

// lagging returns the regions, selected or not, that lack much of either range.
func (s *Server) lagging(ctx context.Context, p pairing) (map[string]bool, error) {
	names := map[string]bool{}
	for _, f := range []*query.Filter{&p.now, cmp.Or(p.base, &p.now)} {
		all, err := s.deliveries(ctx, query.Filter{From: f.From, To: f.To})
		if err != nil {
			return nil, err
		}
		for i, d := range all {
			names[d.Name] = names[d.Name] || !hasMost(all, i, interval{f.From, commonEnd(all, rangeOf(*f))})
		}
	}
	return names, nil
}

// commonEnd drops a range's newest window while some regions have delivered it and others are about to.
func commonEnd(all []delivery, i interval) time.Time {
	var newest time.Time
	for _, d := range all {
		newest = clock.Later(newest, clock.Earlier(d.Next, i.To))
	}
	for _, d := range all {
		if d.Next.Add(d.Window).Equal(newest) && d.Next.After(i.From) {
			return d.Next
		}
	}
	return i.To
}

// hasMost reports whether a region has nearly as much of a range whole as any other.
func hasMost(all []delivery, region int, i interval) bool {
	const nearly = 0.8
	own := all[region].whole.within(i).seconds()
	return own > 0 && !slices.ContainsFunc(all, func(d delivery) bool { return own < nearly*d.whole.within(i).seconds() })
}
