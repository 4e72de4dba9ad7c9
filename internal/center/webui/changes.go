package webui

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/background"
	"tracefold/internal/base/clock"
	"tracefold/internal/center/query"
)

// maxChanges is how many are listed. The overview works out only the first maxSettled as a service's own page does, as each takes reads of its own.
const maxChanges, maxSettled = 100, 24

// change is a time in which a service, or one of its operations, was not as usual.
type change struct {
	Service   string    `json:"service"`
	Operation string    `json:"operation,omitempty"` // if it shows only there
	Served    bool      `json:"served"`              // it is about requests served, as there are some
	Start     time.Time `json:"start"`
	Cause     cause     `json:"cause,omitzero"` // the value that the shift in errors is about, if one explains it
	// Roughly means that windows before Start were not read, or not delivered. It began after Base.
	Roughly bool      `json:"roughly,omitempty"`
	End     time.Time `json:"end,omitzero"` // if it is over
	// Base is a usual time before it. Trouble seldom begins on the dot, so it ends a window early.
	Base    interval `json:"base"`
	Regions []string `json:"regions"` // in which it shows; none if it takes all together
	// Unknown is the regions that may have it now, or had it, for all that they delivered.
	Unknown []string `json:"unknown"`
	Region  string   `json:"region,omitempty"` // in which it is worst; else it takes several together
	Shifts  []shift  `json:"shifts"`
	// Regional is the measures of Shifts whose figures are of Region alone. The others are those of the page's tables.
	Regional []string `json:"regional"`
	// Follows is the service whose change probably caused this one. Only the overview says.
	Follows string `json:"follows,omitempty"`

	harm      float64 // about the share of requests that it hurts
	rate      float64 // the requests a second that harm is a share of
	window    time.Duration
	seen      time.Time // the end of its last window
	open      bool      // it lasted until its region fell silent, if it did, so it may last still
	roughEnd  bool      // windows just before End were not read
	tentative bool      // see tentativeT
	clear     bool      // it is about no one value, or see clearT
	present   []string  // the regions that have its subject
	focus     interval  // see comparison
	narrowed  []string
}

// compareChanges puts those that last first, and then the worst.
func compareChanges(a, b *change) int {
	if a.End.IsZero() != b.End.IsZero() {
		return a.End.Compare(b.End)
	}
	return cmp.Or(cmp.Compare(b.harm, a.harm), cmp.Compare(a.Service, b.Service), cmp.Compare(a.Operation, b.Operation), a.Start.Compare(b.Start))
}

// verdict is a service's changes that touch a range or, for the overview, each service's foremost.
type verdict struct {
	Changes []*change `json:"changes"`
	Judged  bool      `json:"judged"`  // there were windows enough to find any
	Unknown []string  `json:"unknown"` // the regions that delivered too little of the range
}

func (s *server) sharedVerdict(ctx context.Context, q selection) (*verdict, error) {
	version, err := s.historyVersion(ctx, q)
	if err != nil {
		return nil, err
	}
	return shared(ctx, s.engine, s.turnsFor(q.Filter), "verdict "+version, func() (*verdict, error) { return s.verdict(ctx, q) })
}

// verdict judges the overview and a service's pages alike, so they agree.
func (s *server) verdict(ctx context.Context, q selection) (*verdict, error) {
	all, err := s.reached(ctx, q.Filter)
	if err != nil {
		return nil, err
	}
	found, err := s.judge(ctx, all, q)
	if err == nil {
		found, err = s.finish(ctx, all, q, found)
	}
	if err == nil && q.Service != "" && q.operation == "" && (len(found) == 0 || !found[0].End.IsZero()) {
		var within []*change
		if within, err = s.judgeOperations(ctx, all, q); err == nil {
			within, err = s.finish(ctx, all, q, within)
		}
		found = append(found, slices.DeleteFunc(within, func(c *change) bool { return len(found) > 0 && !c.End.IsZero() })...)
		slices.SortFunc(found, compareChanges)
	}
	if err == nil && q.Service == "" {
		err = s.rankCulpritsFirst(ctx, found)
		found = distinct(found, func(a, b *change) bool { return a.Service == b.Service })
	}
	// The history before a range says nothing of a region that delivered none of the range itself.
	v, asked := &verdict{Changes: first(found, maxChanges), Unknown: []string{}}, rangeOf(q.Filter)
	late, absent := behind(all, q.To), unrated(all, asked)
	for _, d := range all {
		if slices.Contains(late, d.Name) || slices.Contains(absent, d.Name) {
			v.Unknown = append(v.Unknown, d.Name)
		}
		v.Judged = v.Judged || !slices.Contains(absent, d.Name) && len(d.sampled(asked)) > leastBefore
	}
	return v, err
}

// finish keeps the changes that touch q's range, and gives each its start, the ranges to compare, and their figures.
func (s *server) finish(ctx context.Context, all []delivery, q selection, found []*change) ([]*change, error) {
	const atOnce = 4
	found = slices.DeleteFunc(found, func(c *change) bool { return !c.seen.After(q.From) && !c.open })
	for _, c := range found {
		if !c.End.Before(q.To) { // as far as this range goes, it lasts
			c.End = time.Time{}
		}
	}
	slices.SortFunc(found, compareChanges)
	if q.Service == "" { // only one of a service's is listed: its foremost, unless that is due to another service
		found = distinct(found, func(a, b *change) bool {
			return a.Service == b.Service && a.clear && a.Start.Before(q.To) && (b.Cause == cause{} || !b.End.IsZero())
		})
	}
	found = first(found, maxChanges)
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(atOnce)
	for i, c := range found {
		if i >= maxSettled && q.Service == "" {
			if c.Unknown = c.unknown(all, q.To); !c.clear || !c.Start.Before(q.To) {
				found[i] = nil
			}
			continue
		}
		g.Go(func() error {
			c, err := s.settle(ctx, q, found[i])
			if found[i] = nil; err != nil || c == nil || !c.Start.Before(q.To) || !c.seen.After(q.From) && !c.open {
				return err
			}
			found[i], c.Unknown = c, c.unknown(all, q.To)
			if err := s.frame(ctx, q, all, c); err != nil {
				return err
			}
			return s.restate(ctx, q, c)
		})
	}
	err := g.Wait()
	// Chance can split one change in two, which the windows around their starts then join.
	return distinct(slices.DeleteFunc(found, func(c *change) bool { return c == nil }), func(a, b *change) bool {
		return a.Service == b.Service && a.Operation == b.Operation && a.Start.Equal(b.Start) && a.Cause == b.Cause && a.mayBe(b)
	}), err
}

// distinct drops each change that repeats an earlier one. It stops at twice as many as can be listed.
func distinct(all []*change, repeats func(earlier, later *change) bool) (kept []*change) {
	for _, c := range all {
		if len(kept) < 2*maxChanges && !slices.ContainsFunc(kept, func(earlier *change) bool { return repeats(earlier, c) }) {
			kept = append(kept, c)
		}
	}
	return kept
}

// judgeOperations looks at each operation that has a part in the service's requests. The others can hide its trouble.
func (s *server) judgeOperations(ctx context.Context, all []delivery, page selection) ([]*change, error) {
	const leastPart = 0.01
	q := page.sums()
	q.By, q.CountsOnly = query.ByName|query.ByServed, true
	answer, err := s.engine.Sums(ctx, q)
	if err != nil {
		return nil, err
	}
	operations := slices.DeleteFunc(slices.Clone(answer.Series), func(s *query.Series) bool { return !s.Kind.Serves() })
	var total uint64
	for _, o := range operations {
		total += o.Points[0].Count
	}
	parts := map[string]float64{}
	for _, o := range operations {
		if part := share(o.Points[0].Count, total); part >= leastPart {
			parts[o.Name] = part
		}
	}
	if len(operations) < 2 || len(parts) == 0 {
		return nil, nil
	}
	page.among = func(name string) bool { return parts[name] > 0 }
	found, err := s.judge(ctx, all, page)
	// Requests that move from one name to another are no trouble.
	found = slices.DeleteFunc(found, func(c *change) bool {
		c.harm *= parts[c.Operation]
		c.Shifts = slices.DeleteFunc(c.Shifts, func(s shift) bool { return s.Measure == traffic })
		return len(c.Shifts) == 0
	})
	return found, err
}

// judge returns the changes in the history of q's range, the foremost first.
func (s *server) judge(ctx context.Context, all []delivery, q selection) (found []*change, _ error) {
	histories, err := inEach(ctx, all, func(ctx context.Context, d delivery) (*history, error) { return s.history(ctx, d, q) })
	if err != nil {
		return nil, err
	}
	subjects, err := s.requests(ctx, histories, q.Filter)
	if err != nil {
		return nil, err
	}
	ofValues, err := s.blameValues(ctx, q, subjects)
	reckon(q.Filter, func() {
		for who, tracks := range subjects {
			found = append(found, changesOf(who, tracks, ofValues[who])...)
		}
	})
	slices.SortFunc(found, compareChanges)
	return found, err
}

// reckon does work that reads nothing. That on all services gives way to other queries.
func reckon(q query.Filter, work func()) {
	if q.Service == "" {
		background.Do(work)
	} else {
		work()
	}
}

// requests returns each subject's tracks, with their findings.
func (s *server) requests(ctx context.Context, histories []*history, q query.Filter) (map[subject][]*track, error) {
	serves := map[string]bool{}
	reckon(q, func() {
		for _, h := range histories {
			for _, entries := range h.windows {
				for _, e := range entries {
					if who := e.subject.Value(); who.served {
						serves[who.service] = true
					}
				}
			}
		}
	})
	all := map[subject][]*track{}
	for _, h := range histories {
		var tracks map[subject]*track
		reckon(q, func() { tracks = h.tracks(serves) })
		found, err := s.findings(ctx, h, q, tracks)
		if err != nil {
			return nil, err
		}
		for who, t := range tracks {
			known, ok := found[who]
			if !ok { // another region has since shown that the service serves requests
				known = t.findings()
			}
			for _, f := range known {
				f.track = t
				t.found = append(t.found, f)
			}
			all[who] = append(all[who], t)
		}
	}
	return all, nil
}

// findings returns those of a history's tracks, without the tracks. The fleet's are kept, as a delivery changes only one region's.
func (s *server) findings(ctx context.Context, h *history, q query.Filter, tracks map[subject]*track) (map[subject][]finding, error) {
	find := func() (found map[subject][]finding, bytes int64, _ error) {
		found = make(map[subject][]finding, len(tracks))
		reckon(q, func() {
			for who, t := range tracks {
				own := t.findings()
				for i := range own {
					own[i].track = nil
				}
				found[who], bytes = own, bytes+2*who.bytes()+sizeOf(own)
			}
		})
		return found, bytes, nil
	}
	if h.version == "" {
		found, _, err := find()
		return found, err
	}
	return query.Remember(ctx, s.engine, "findings "+h.version, find)
}

// changesOf judges each region by itself, since eleven healthy ones can hide the twelfth,
// and all together, since each alone may have too few spans.
func changesOf(who subject, tracks []*track, ofValues []finding) (changes []*change) {
	var found, sums []finding
	for _, t := range tracks {
		found = append(found, t.found...)
	}
	if len(tracks) > 1 {
		sums = together(tracks).findings()
		found = append(found, slices.DeleteFunc(slices.Clone(sums), func(sum finding) bool {
			return slices.ContainsFunc(found, func(f finding) bool { return f.measure == sum.measure && f.overlaps(sum) })
		})...)
	}
	if found = withValues(found, ofValues); !who.served {
		found = withoutNewInstrumentation(found)
	}
	slices.SortStableFunc(found, func(a, b finding) int { return cmp.Compare(b.harm, a.harm) })
	for rest := found; len(rest) > 0; {
		lead := rest[0]
		c := &change{Service: who.service, Operation: who.operation, Served: who.served, harm: lead.harm}
		c.window, c.tentative, c.open = lead.window, lead.tentative(), lead.over == 0 && lead.last == len(lead.starts)-1
		c.clear = lead.clear || lead.cause == cause{}
		var group []finding
		rest = slices.DeleteFunc(slices.Clone(rest), func(f finding) bool {
			// A change has one cause, and nothing tentative is a part of another finding's.
			if !f.accompanies(lead) || f.cause != (cause{}) && c.Cause != (cause{}) || len(group) > 0 && (f.tentative() || lead.tentative()) {
				return false
			}
			group, c.Cause = append(group, f), cmp.Or(c.Cause, f.cause)
			return true
		})
		c.describe(group, found, sums, tracks)
		changes = append(changes, c)
	}
	return changes
}

// withoutNewInstrumentation is for spans that are not requests. A release may add or drop some of those,
// which moves their rate, and with it every share and percentile. So then only a full stop counts, or more errors a second.
func withoutNewInstrumentation(found []finding) []finding {
	return slices.DeleteFunc(slices.Clone(found), func(f finding) bool {
		i := slices.IndexFunc(found, func(o finding) bool { return o.Measure == traffic && o.region == f.region && o.overlaps(f) })
		if i < 0 {
			return false
		}
		rate := found[i].shift
		return !(f.Measure == traffic && f.After < f.Before/10 || f.Measure == errorShare && busier.passed(f.Before*rate.Before, f.After*rate.After))
	})
}

func (f finding) end() time.Time { return f.starts[f.last].Add(f.window) }

func (f finding) overlaps(o finding) bool {
	return f.start().Before(o.end()) && o.start().Before(f.end())
}

// accompanies reports whether two findings are one change: they may have begun together, and both last or are over.
func (f finding) accompanies(o finding) bool {
	slack := max(f.window, o.window)
	return (f.over == 0) == (o.over == 0) &&
		!f.starts[f.before].After(o.start().Add(slack)) && !o.starts[o.before].After(f.start().Add(slack))
}

func (f finding) start() time.Time { return f.starts[f.first] }

// roughly reports whether windows just before the finding were not read.
func (f finding) roughly() bool { return f.start().Sub(f.starts[f.before]) > f.window }

// earliest returns the finding that dates a change: its worst, unless another shows it sooner. None dates it better than a value's own.
func earliest(group, sums []finding) finding {
	lead, first := group[0], group[0]
	if lead.cause != (cause{}) || lead.roughly() {
		return lead
	}
	for _, f := range group {
		if f.track == lead.track && f.cause == (cause{}) && f.first == lead.before { // a high percentile shows it a window before the median
			first = f
		}
	}
	// The worst region may be so because chance hid its first windows. The sum of all may show those.
	for _, sum := range sums {
		near := lead.start().Sub(sum.start()) <= leastBefore*lead.window
		if near && sum.start().Before(first.start()) && sum.overlaps(lead) {
			first = sum
		}
	}
	return first
}

// describe fills in a change from a group of the subject's findings, of which the first is the worst. sums are those of all regions together.
func (c *change) describe(group, found, sums []finding, tracks []*track) {
	lead, first := group[0], earliest(group, sums)
	whole := group[max(slices.IndexFunc(group, func(f finding) bool { return f.cause == cause{} }), 0)]
	c.Region, c.Regional = whole.region, []string{}
	c.Start, c.Roughly, c.Base = first.start(), first.roughly(), usualBefore(append(slices.Clip(group), first), found)
	for _, f := range group {
		if c.seen = clock.Later(c.seen, f.end()); f.over > 0 {
			c.End, c.roughEnd = clock.Later(c.End, f.starts[f.over]), c.roughEnd || f.starts[f.over].After(f.end())
		}
		// Errors are those of the cause, if there is one. The other figures are of one region: the worst that has any.
		shown := f.region == whole.region && f.cause == cause{}
		if f.Measure == errorShare && c.Cause != (cause{}) {
			shown = f.cause == c.Cause
		}
		if shown && !slices.ContainsFunc(c.Shifts, f.isLike) {
			if c.Shifts = append(c.Shifts, f.shift); f.region != "" && f.cause == (cause{}) {
				c.Regional = append(c.Regional, f.Measure)
			}
		}
	}
	c.Regions = []string{}
	for _, t := range tracks {
		c.present = append(c.present, t.region)
		found := slices.ContainsFunc(group, func(f finding) bool { return f.region == t.region || slices.Contains(f.regions, t.region) })
		if found || lead.region != "" && lead.cause == (cause{}) && t.shows(lead, t.index(c.Start), t.index(c.seen)) {
			c.Regions = append(c.Regions, t.region)
		}
		if found || len(lead.regions) == 0 && lead.region == "" {
			c.rate += t.busiest(c.Start.Add(-leastBefore*c.window), c.seen)
		}
	}
}

// usualBefore returns the latest few windows before a change that no other change touches. They lie within the subject's life.
func usualBefore(group, all []finding) interval {
	window, end := group[0].window, group[0].starts[group[0].before]
	for _, f := range group {
		end = clock.Earlier(end, f.starts[f.before])
	}
	born := group[0].starts[group[0].born]
	plain := interval{clock.Later(end.Add(-leastDense*window), born), clock.Later(end, born.Add(window))}
	usual := intervals{plain}
	for _, f := range all {
		if f.over > 0 { // one that lasts is in both ranges alike
			usual = usual.without(interval{f.starts[f.before], f.starts[f.over].Add(f.window)})
		}
	}
	for _, i := range slices.Backward(usual) {
		if i.To.Sub(i.From) >= 2*window {
			return i
		}
	}
	return plain
}

// unknown returns the service's regions that have not delivered enough to say.
func (c *change) unknown(all []delivery, to time.Time) []string {
	if !c.End.IsZero() {
		to = clock.Earlier(to, c.End.Add(c.window))
	}
	names := slices.Concat(behind(all, to), unrated(all, interval{c.Start, to}))
	return list(slices.DeleteFunc(slices.Clone(c.present), func(region string) bool { return !slices.Contains(names, region) }))
}

// behind names the regions that have none of the last two windows whole, of those before a time that any region has.
func behind(all []delivery, to time.Time) []string {
	var end time.Time
	var window time.Duration
	for _, d := range all {
		end, window = clock.Later(end, clock.Earlier(d.filled, to)), max(window, d.Window)
	}
	return unrated(all, interval{end.Add(-2 * window), end})
}
