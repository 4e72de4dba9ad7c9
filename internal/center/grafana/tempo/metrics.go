package tempo

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/api"
	"tracefold/internal/center/grafana"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/hist"
	"tracefold/internal/span/search/traceql"
)

// defaultSteps is about how many steps a graph gets if its request names no step.
const defaultSteps = 240

// step is the windows that one point adds up. Its point is drawn at its end, as in PromQL.
type step struct {
	start, end time.Time
	at         time.Time // differs from end only in a last step whose windows are not all delivered
}

// metricsQuery is one query for metrics, and what has been read for it.
type metricsQuery struct {
	*traceql.Metric
	*rowFilter
	grafana.Range
	by    []column
	steps []step

	groups   map[string]*group // by their values
	coverage query.Coverage
	// outages are those of the regions that have spans for the query. An outage says no more of their traffic than a gap does.
	outages []ledger.Range
	counted map[string]bool // those regions, if any region had an outage
	// instant is set if the query has one step, which has a value even if it lacks windows.
	instant bool
	verdict
}

// group is the spans that have the same values of a query's by.
type group struct {
	values []string
	region string              // if that is among them
	sums   map[int]*sums.Value // by step
	counts map[string]uint64   // by region, for an instant rate
}

// prepare reads a request for metrics. It returns the range that was asked for.
func (s *server) prepare(r *request) (m *metricsQuery, from, to time.Time, err error) {
	q := r.query()
	switch from, to = r.period(s.data.Now()); {
	case r.err != nil:
		return nil, from, to, r.err
	case q.Metric == nil:
		return nil, from, to, invalid("a query for metrics ends with a function, like {} | rate()")
	case q.Spans.Spans == nil || len(q.Aggregates) > 0:
		return nil, from, to, invalid("metrics come from sums, which count each span by itself; so they take one set of spans, and no aggregate")
	}
	dimensions, err := s.data.Dimensions(r.Context(), query.Filter{From: from, To: to})
	m = &metricsQuery{Metric: q.Metric, rowFilter: newRowFilter(dimensions), by: make([]column, len(q.Metric.By)), groups: map[string]*group{}, counted: map[string]bool{}}
	for _, term := range traceql.Terms(*q.Spans.Spans) {
		if err == nil {
			err = m.add(term)
		}
	}
	for i := 0; i < len(m.by) && err == nil; i++ {
		m.by[i], err = columnOf(m.By[i], dimensions)
	}
	if err == nil {
		m.Range, err = s.data.Delivered(r.Context(), from, to, m.takesRegion)
	}
	if err == nil && !m.Empty() {
		m.coverage.Incomplete, err = s.filling(r.Context(), m)
	}
	if err == nil && !m.Empty() {
		m.outages, err = s.data.Outages(r.Context(), m.Filter())
	}
	return m, from, to, err
}

// filling marks the newest windows of the range, as far back as the query's spans usually come late.
func (s *server) filling(ctx context.Context, m *metricsQuery) ([]ledger.Range, error) {
	q := m.question(query.Filter{}, slices.DeleteFunc(slices.Clone(m.by), func(c column) bool { return c.by != query.ByService }))
	q.By, q.ByDimensions = q.By&query.ByService, nil
	return query.Read(ctx, s.data.Engine, func(ctx context.Context, n *query.Snapshot) (marks []ledger.Range, _ error) {
		for _, r := range n.Regions {
			if r.Epoch == 0 || !m.takesRegion(r.Name) || !m.To.After(r.Next.Add(-query.LateReach)) {
				continue
			}
			byService, err := n.Lateness(r, q).Filling(ctx)
			if err != nil {
				return nil, err
			}
			late := slices.Max(slices.AppendSeq([]time.Duration{0}, maps.Values(byService)))
			if late > 0 && m.To.After(r.Next.Add(-late)) {
				marks = append(marks, ledger.Range{Region: r.Name, Start: r.Next.Add(-late), End: r.Next, State: ledger.Applied, Reason: mark.Filling.Reason()})
			}
		}
		return marks, nil
	})
}

type rangeAnswer struct {
	Series []*series `json:"series"`
	// Step is in nanoseconds. Without it, Grafana draws a line across the steps that have no point.
	Step int64 `json:"step,string,omitempty"`
	verdict
}

func (s *server) metricsRange(r *request) (any, error) {
	length, exemplars := r.duration("step"), r.count("exemplars", maxExemplars)
	m, from, to, err := s.prepare(r)
	if err != nil {
		return nil, err
	}
	if length == 0 {
		length = to.Sub(from) / defaultSteps
	}
	if !m.Empty() {
		length = roundUp(length, m.shortestStep())
		err = s.readSteps(r.Context(), m, length)
	}
	var all []*series
	if err == nil {
		all, err = m.series(r.Context())
	}
	if err != nil {
		return nil, err
	}
	var lacks []string
	lacks, r.warnings = m.judge(to, slices.ContainsFunc(m.steps, func(s step) bool { return !s.at.Equal(s.end) }))
	if len(all) == 0 && m.missesAny() {
		return nil, grafana.ErrNoPoints(lacks)
	}
	err = s.addExemplars(r.Context(), m, all, exemplars)
	if len(lacks) > 0 {
		all = append(all, &series{Labels: []keyValue{textPair(keyWarning, grafana.Warning(lacks))}, Samples: []sample{}})
	}
	return rangeAnswer{all, int64(length), m.verdict}, err
}

type instantSeries struct {
	Labels []keyValue `json:"labels"`
	Value  float64    `json:"value"`
}

type instantAnswer struct {
	Series []instantSeries `json:"series"`
	verdict
}

// metricsInstant gives one value for the whole range. If that lacks data, the value is of the rest, and a label says so.
func (s *server) metricsInstant(r *request) (any, error) {
	m, _, to, err := s.prepare(r)
	if err != nil {
		return nil, err
	}
	if !m.Empty() {
		whole := step{start: m.From, end: m.To}
		for _, region := range m.Regions {
			if start, end := region.Align(m.From, m.To); region.Epoch > 0 {
				whole.start, whole.end = clock.Earlier(whole.start, start), clock.Later(whole.end, end)
			}
		}
		m.steps, m.instant = []step{whole}, true
		if err := s.read(r.Context(), m, 0, 0); err != nil {
			return nil, err
		}
	}
	var lacks []string
	lacks, r.warnings = m.judge(to, to.After(m.Last))
	missing, warning := m.missesAny(), []keyValue{}
	if missing {
		warning = append(warning, textPair(keyWarning, "some windows are missing"))
	} else if len(lacks) > 0 { // without the reasons, whose times would give an alert a new identity at each run
		warning = append(warning, textPair(keyWarning, "some windows have marks"))
	}
	absent := slices.Concat(m.coverage.Gaps, m.outages)
	m.coverage.Incomplete, m.coverage.Gaps, m.outages = append(m.coverage.Incomplete, m.coverage.Gaps...), nil, nil
	all, err := m.series(r.Context())
	if err == nil && len(all) == 0 && missing {
		return nil, grafana.ErrNoPoints(lacks)
	}
	answer := instantAnswer{[]instantSeries{}, m.verdict}
	for _, one := range all {
		value := one.Samples[0].Value
		if missing && m.Function == traceql.Rate {
			value = one.group.rateOutside(absent, m.steps[0])
		}
		answer.Series = append(answer.Series, instantSeries{slices.Concat(one.Labels, warning), value})
	}
	return answer, err
}

// rateOutside returns a group's rate in a step that lacks some windows. Dividing by the whole step would take those for
// windows without traffic. So it adds up each region's rate in the windows that the region has.
func (g *group) rateOutside(absent []ledger.Range, s step) (rate float64) {
	slices.SortFunc(absent, func(a, b ledger.Range) int { return a.Start.Compare(b.Start) })
	for _, region := range slices.Sorted(maps.Keys(g.counts)) {
		present, done := s.end.Sub(s.start), s.start
		for _, r := range absent {
			if from, to := clock.Later(r.Start, done), clock.Earlier(r.End, s.end); r.Region == region && from.Before(to) {
				present, done = present-to.Sub(from), to
			}
		}
		if present > 0 {
			rate += float64(g.counts[region]) / present.Seconds()
		}
	}
	return rate
}

func roundUp(d, unit time.Duration) time.Duration {
	const longest = 100 * 365 * 24 * time.Hour // so that nothing overflows
	return max((min(d, longest)+unit-1)/unit, 1) * unit
}

// shortestStep returns the shortest step that cuts no window, though their length may have changed.
func (m *metricsQuery) shortestStep() time.Duration {
	var lengths []time.Duration
	for _, r := range m.Regions {
		if r.Epoch > 0 {
			lengths = append(lengths, r.Lengths(m.From, m.To)...)
		}
	}
	longest := slices.Max(append(lengths, time.Millisecond))
	shortest := longest
	for slices.ContainsFunc(lengths, func(d time.Duration) bool { return shortest%d != 0 }) {
		shortest += longest
	}
	return shortest
}

// readSteps reads the range in steps of a length, which count from the Unix epoch. The last one ends where deliveries do.
func (s *server) readSteps(ctx context.Context, m *metricsQuery, length time.Duration) error {
	if m.To.Sub(m.From)/length >= grafana.MaxSteps {
		return grafana.ErrTooManyPoints
	}
	start := ledger.Floor(m.From, length)
	for ; start.Before(m.To) && !start.Add(length).After(m.Last); start = start.Add(length) {
		m.steps = append(m.steps, step{clock.Later(start, m.First), start.Add(length), start.Add(length)})
	}
	if len(m.steps) > 0 {
		if err := s.read(ctx, m, 0, length); err != nil || !start.Before(m.To) {
			return err
		}
	}
	m.steps = append(m.steps, step{clock.Later(start, m.First), m.Last, start.Add(length)})
	return s.read(ctx, m, len(m.steps)-1, 0)
}

// read adds up the query's steps from first on. Their length is zero if there is only one.
func (s *server) read(ctx context.Context, m *metricsQuery, first int, length time.Duration) error {
	q := m.question(m.Filter(), m.by)
	q.From, q.To, q.Step, q.CountsOnly = m.steps[first].start, m.steps[len(m.steps)-1].end, length, !m.readsDurations()
	q.WithoutLost = m.instant && m.Function == traceql.Rate // see rateOutside
	if len(m.outages) > 0 || q.WithoutLost {
		q.By |= query.ByRegion
	}
	found, err := s.data.Sums(ctx, q)
	if err != nil {
		return err
	}
	grafana.AddCoverage(&m.coverage, found.Coverage)
	for _, row := range found.Series {
		if !m.mixed.pass(&row.Labels) {
			continue
		}
		g := m.groupOf(&row.Labels)
		m.counted[row.Region] = true
		for _, p := range row.Points {
			i := first
			if length > 0 {
				i += int(p.Start.Sub(ledger.Floor(q.From, length)) / length)
			}
			v := m.withinDurations(p.Value)
			g.add(i, v)
			g.counts[row.Region] += v.Count
		}
	}
	return nil
}

// The values of a label for the spans that lack an attribute, and for those whose value the sums did not keep.
const noValue, unknownValue = "nil", "(unknown)"

func (m *metricsQuery) groupOf(l *query.Labels) *group {
	g := &group{}
	for _, col := range m.by {
		value := col.of(l)
		if value == "" && l.Unknown {
			value = unknownValue
		} else if col.by == query.ByRegion {
			g.region = value
		}
		g.values = append(g.values, value)
	}
	key := fmt.Sprintf("%q", g.values)
	if m.groups[key] == nil {
		m.groups[key], g.sums, g.counts = g, map[int]*sums.Value{}, map[string]uint64{}
	}
	return m.groups[key]
}

func (g *group) add(step int, v sums.Value) {
	if v.Count > 0 {
		if g.sums[step] == nil {
			g.sums[step] = new(sums.Value)
		}
		g.sums[step].Add(&v)
	}
}

func (m *metricsQuery) readsDurations() bool {
	return m.testsDurations() || m.Function != traceql.Rate && m.Function != traceql.Count
}

func (m *metricsQuery) withinDurations(v sums.Value) sums.Value {
	if m.testsDurations() {
		v.Durations = slices.DeleteFunc(slices.Clone(v.Durations), func(b hist.Bucket) bool {
			_, longest := hist.Bounds(b.Index)
			return !m.takesDuration(time.Duration(longest))
		})
		v.Count = v.Durations.Count()
	}
	return v
}

// judge sets the verdict on a query that asked up to a time. It returns what is amiss with the delivered windows, and all the verdict's lines.
// cut means that a value lacks windows that are still on their way.
func (m *metricsQuery) judge(to time.Time, cut bool) (lacks, lines []string) {
	var all sums.Value
	for _, g := range m.groups {
		for _, v := range g.sums {
			all.Error, all.Coarsened, all.MayBeLow = max(all.Error, v.Error), all.Coarsened || v.Coarsened, all.MayBeLow || v.MayBeLow
		}
	}
	lines = api.Warnings(m.coverage)
	if all.MayBeLow {
		lines = append(lines, "a model gave up some names or values, so some counts may be too low")
	}
	inexact := all.Coarsened && m.readsDurations()
	if inexact {
		lines = append(lines, fmt.Sprintf("a model was coarsened, so durations may be off by %.1f%%", 100*all.Error))
	}
	if lacks = slices.Clip(lines); to.After(m.Last) {
		lines = append(lines, "the windows after "+m.Last.UTC().Format(time.RFC3339)+" are not delivered yet")
	} else if m.Empty() {
		lines = append(lines, "the regions that the query selects have no history in this range")
	}
	if m.Message = strings.Join(lines, "; "); cut || inexact || all.MayBeLow || m.Empty() || len(m.coverage.Gaps)+len(m.coverage.Incomplete) > 0 {
		m.Status = partial
	}
	return lacks, lines
}
