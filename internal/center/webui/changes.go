package webui

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/clock"
	"tracefold/internal/center/query"
)

const maxChanges = 100

// change is a time in which a service, or one of its operations, was not as usual.
type change struct {
	Service   string    `json:"service"`
	Operation string    `json:"operation,omitempty"` // if it shows only there
	Served    bool      `json:"served"`              // it is about requests served, as there are some
	Start     time.Time `json:"start"`
	Cause     cause     `json:"cause,omitzero"` // the value that Shifts is about, if it shows only there
	// Roughly means that windows before Start were not read, or not delivered. It began after Base.
	Roughly bool      `json:"roughly,omitempty"`
	End     time.Time `json:"end,omitzero"` // if it is over
	// Base is a usual time before it. Trouble seldom begins on the dot, so it ends a window early.
	Base    interval `json:"base"`
	Regions []string `json:"regions"` // in which it shows; none if it takes all together
	// Unknown is the regions that may have it now, or had it, for all that they delivered.
	Unknown []string `json:"unknown"`
	Region  string   `json:"region,omitempty"` // that Shifts is about; else it is all together
	Shifts  []shift  `json:"shifts"`

	harm float64
	seen time.Time // the end of its last window
}

// compareChanges puts those that last first, and then the worst.
func compareChanges(a, b *change) int {
	if a.End.IsZero() != b.End.IsZero() {
		return a.End.Compare(b.End)
	}
	return cmp.Or(cmp.Compare(b.harm, a.harm), cmp.Compare(a.Service, b.Service), cmp.Compare(a.Operation, b.Operation), a.Start.Compare(b.Start))
}

// changes lists a service's changes that touch the range, or with no service, each service's foremost.
// The overview and a service's pages judge the same windows alike, so they agree.
func (s *server) changes(r *http.Request, f query.Filter) (any, error) {
	ctx := r.Context()
	regions, err := s.regions(ctx, f)
	if err != nil {
		return nil, err
	}
	all, err := s.deliveries(ctx, reach(f, regions))
	if err != nil {
		return nil, err
	}
	q := query.SumsQuery{Filter: f}
	if f.Service != "" {
		if q, err = serviceQuery(r, f); err != nil {
			return nil, err
		}
	}
	q.By = query.ByService
	found, err := s.judge(ctx, all, q)
	if err == nil && f.Service != "" && r.Form.Get("operation") == "" && (len(found) == 0 || !found[0].End.IsZero()) {
		var within []*change
		within, err = s.judgeOperations(ctx, all, q)
		found = append(found, slices.DeleteFunc(within, func(c *change) bool { return len(found) > 0 && !c.End.IsZero() })...)
		slices.SortFunc(found, compareChanges)
	}
	if listed := map[string]bool{}; f.Service == "" {
		found = slices.DeleteFunc(found, func(c *change) (again bool) {
			again, listed[c.Service] = listed[c.Service], true
			return again
		})
	}
	// The history before a range says nothing of a region that delivered none of the range itself.
	asked, unknown, judged := rangeOf(f), []string{}, false
	late, absent := behind(all, f.To), unrated(all, asked)
	for _, d := range all {
		if slices.Contains(late, d.Name) || slices.Contains(absent, d.Name) {
			unknown = append(unknown, d.Name)
		}
		judged = judged || !slices.Contains(absent, d.Name) && len(d.sampled(asked)) > leastBefore
	}
	return map[string]any{"changes": first(found, maxChanges), "judged": judged, "unknown": unknown}, err
}

// judgeOperations looks at each operation that has a part in the service's requests. The others can hide its trouble.
func (s *server) judgeOperations(ctx context.Context, all []delivery, q query.SumsQuery) ([]*change, error) {
	const leastPart = 0.01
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
	q.By, q.CountsOnly, q.MatchKey = query.ByService|query.ByName, false, ""
	q.MatchName = func(name string) bool { return parts[name] > 0 }
	found, err := s.judge(ctx, all, q)
	// Requests that move from one name to another are no trouble.
	found = slices.DeleteFunc(found, func(c *change) bool {
		c.harm *= parts[c.Operation]
		c.Shifts = slices.DeleteFunc(c.Shifts, func(s shift) bool { return s.Measure == traffic })
		return len(c.Shifts) == 0
	})
	return found, err
}

// judge returns the changes of q's subjects that touch its range, the foremost first.
func (s *server) judge(ctx context.Context, all []delivery, q query.SumsQuery) (found []*change, _ error) {
	histories, err := inEach(ctx, all, func(ctx context.Context, d delivery) (*history, error) { return s.history(ctx, d, q) })
	if err != nil {
		return nil, err
	}
	subjects, err := s.requests(ctx, histories, q)
	reckon(q, func() {
		for who, tracks := range subjects {
			found = append(found, changesOf(who, tracks, all, rangeOf(q.Filter))...)
		}
	})
	slices.SortFunc(found, compareChanges)
	return found, err
}

// reckon does work that reads nothing. That on all services gives way to other queries.
func reckon(q query.SumsQuery, work func()) {
	if q.Service == "" {
		background.Do(work)
	} else {
		work()
	}
}

// requests returns each subject's tracks, with their findings.
func (s *server) requests(ctx context.Context, histories []*history, q query.SumsQuery) (map[subject][]*track, error) {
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
		known, _ := s.findings.Get(h.version) // a delivery changes only one region's
		var tracks map[subject]*track
		reckon(q, func() {
			tracks = h.tracks(serves)
			for who, t := range tracks {
				var ok bool
				if t.found, ok = known[who]; !ok {
					t.found = t.findings()
				}
			}
		})
		found := map[subject][]finding{}
		for who, t := range tracks {
			found[who], all[who] = t.found, append(all[who], t)
		}
		if h.version != "" {
			s.findings.Add(h.version, found)
		}
	}
	for who, tracks := range all {
		if err := s.blameValues(ctx, q, who, tracks); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// changesOf judges each region by itself, since eleven healthy ones can hide the twelfth,
// and all together, since each alone may have too few spans.
func changesOf(who subject, tracks []*track, all []delivery, asked interval) (changes []*change) {
	var found, sums []finding
	for _, t := range tracks {
		found = append(found, t.found...)
	}
	if len(tracks) > 1 {
		sums = together(tracks).findings()
		found = append(found, slices.DeleteFunc(slices.Clone(sums), func(sum finding) bool {
			return sum.mere() || slices.ContainsFunc(found, func(f finding) bool {
				return (f.measure == sum.measure || f.dated && sum.Measure == errorShare) && f.overlaps(sum)
			})
		})...)
	}
	if !who.served {
		found = withoutNewInstrumentation(found)
	}
	slices.SortStableFunc(found, func(a, b finding) int { return cmp.Compare(b.harm, a.harm) })
	for rest := found; len(rest) > 0; {
		lead := rest[0]
		c := &change{Service: who.service, Operation: who.operation, Cause: lead.cause, Served: who.served, Region: lead.region, harm: lead.harm}
		var group []finding
		rest = slices.DeleteFunc(slices.Clone(rest), func(f finding) bool {
			if f.accompanies(lead) {
				group = append(group, f)
			}
			return f.accompanies(lead)
		})
		c.describe(group, found, sums, tracks)
		// One that lasted until its region fell silent may last still.
		if c.seen.After(asked.From) || lead.over == 0 && lead.last == len(lead.starts)-1 {
			c.Unknown = c.unknown(all, tracks, asked.To)
			changes = append(changes, c)
		}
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

// earliest returns the finding that dates a change: the first that a value has dated, or else its worst, unless another shows it sooner.
func earliest(group, sums []finding) finding {
	lead, first := group[0], group[0]
	for _, f := range group {
		if f.dated && (!first.dated || f.start().Before(first.start())) {
			first = f
		}
	}
	if first.dated || lead.roughly() {
		return first
	}
	for _, f := range group {
		if f.region == lead.region && f.first == lead.before { // a high percentile shows it a window before the median
			first = f
		}
	}
	// The worst region may be so because chance hid its first windows. The sum of all may show those.
	for _, sum := range sums {
		near := lead.start().Sub(sum.start()) <= leastBefore*lead.window
		if near && sum.start().Before(first.start()) && sum.overlaps(lead) && !sum.mere() {
			first = sum
		}
	}
	return first
}

// describe fills in a change from a group of the subject's findings, of which the first is the worst. sums are those of all regions together.
func (c *change) describe(group, found, sums []finding, tracks []*track) {
	lead, first := group[0], earliest(group, sums)
	c.Start, c.Roughly, c.Base = first.start(), first.roughly(), usualBefore(append(slices.Clip(group), first), found)
	for _, f := range group {
		if c.seen = clock.Later(c.seen, f.end()); f.over > 0 {
			c.End = clock.Later(c.End, f.starts[f.over])
		}
		if f.region == lead.region && f.cause == lead.cause && (!f.isLatency() || !slices.ContainsFunc(c.Shifts, shift.isLatency)) {
			c.Shifts = append(c.Shifts, f.shift)
		}
	}
	c.Regions = []string{}
	for _, t := range tracks {
		if slices.ContainsFunc(group, func(f finding) bool { return f.region == t.region }) || c.Region != "" && t.shows(lead, t.index(c.Start), t.index(c.seen)) {
			c.Regions = append(c.Regions, t.region)
		}
	}
}

// usualBefore returns the latest few windows before a change that no other change touches.
func usualBefore(group, all []finding) interval {
	window, end := group[0].window, group[0].starts[group[0].before]
	for _, f := range group {
		end = clock.Earlier(end, f.starts[f.before])
	}
	plain := interval{clock.Later(end.Add(-leastDense*window), group[0].starts[0]), end}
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
func (c *change) unknown(all []delivery, tracks []*track, to time.Time) []string {
	if !c.End.IsZero() {
		to = clock.Earlier(to, c.End.Add(tracks[0].window))
	}
	names := slices.Concat(behind(all, to), unrated(all, interval{c.Start, to}))
	var unknown []string
	for _, t := range tracks {
		if slices.Contains(names, t.region) {
			unknown = append(unknown, t.region)
		}
	}
	return list(unknown)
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
