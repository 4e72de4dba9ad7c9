package tempo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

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

	// notInSums, if set, is why the sums cannot answer. The models then do if the filter has a key, and else the rings.
	notInSums string
	rings     *ringCount
	aside     string // a line of the verdict that is no lack of data
	verdict
}

// group is the spans that have the same values of a query's by.
type group struct {
	values []string
	region string              // if that is among them
	sums   map[int]*sums.Value // by step
	counts map[string]uint64   // by region, for an instant rate

	keys []pcommon.Value // those of its values that are of the query's modelKey

	// These are set if its spans were counted in the rings.
	labels    []keyValue
	estimates map[point]*estimate
}

func newMetricsQuery(q *traceql.Query, dimensions []string) *metricsQuery {
	return &metricsQuery{Metric: q.Metric, rowFilter: newRowFilter(dimensions), by: make([]column, len(q.Metric.By)), groups: map[string]*group{}, counted: map[string]bool{}}
}

// plan turns the query's conditions and groups into tests and columns of rows, or says why rows cannot answer it.
func (m *metricsQuery) plan(q *traceql.Query) (err error) {
	if m.Compare != nil {
		return invalid("the sums do not have every attribute")
	}
	for _, term := range traceql.Terms(*q.Spans.Spans) {
		if err == nil {
			err = m.add(term)
		}
	}
	for i := 0; i < len(m.by) && err == nil; i++ {
		if m.by[i] = keyColumn; !m.key.takes(m.By[i]) {
			m.by[i], err = columnOf(m.By[i], m.dimensions)
		}
	}
	return err
}

// answerer reads a query for a range from the source that the query is made for, and returns the answer.
type answerer func(m *metricsQuery, from, to time.Time) (any, error)

// metrics answers a request from the first source that can do so: the sums, the models' counts of one key, or else the regions' rings.
func (s *server) metrics(r *request, answer answerer) (any, error) {
	q := r.query()
	from, to := r.period(s.data.Now())
	switch {
	case r.err != nil:
		return nil, r.err
	case q.Metric == nil:
		return nil, invalid("a query for metrics ends with a function, like {} | rate()")
	case q.Spans.Spans == nil || len(q.Aggregates) > 0:
		return nil, invalid("metrics count each span by itself; so they take one set of spans, and no aggregate")
	}
	dimensions, err := s.data.Dimensions(r.Context(), query.Filter{From: from, To: to})
	if err != nil {
		return nil, err
	}
	m := newMetricsQuery(q, dimensions)
	if err = m.plan(q); err == nil {
		return s.fromWindows(r.Context(), m, from, to, answer)
	}
	why := strings.TrimPrefix(err.Error(), query.ErrInvalid.Error()+": ")
	if m = forModels(q); m != nil {
		m.notInSums = why
		found, err := s.fromWindows(r.Context(), m, from, to, answer)
		if !errors.Is(err, query.ErrInexact) {
			return found, err
		}
		why = "the models do not have every value of " + m.key.key + " for this range"
	}
	m = newMetricsQuery(q, dimensions)
	m.notInSums, m.First = why, s.data.Now()
	if m.rings, err = newRingCount(q, dimensions); err != nil {
		return nil, err
	}
	return answer(m, from, to)
}

// fromWindows answers from the delivered windows of a range.
func (s *server) fromWindows(ctx context.Context, m *metricsQuery, from, to time.Time, answer answerer) (_ any, err error) {
	m.Range, err = s.data.Delivered(ctx, from, to, m.takesRegion)
	if err == nil && m.key != nil {
		var drops bool
		if drops, err = s.dropsKey(ctx, m); err == nil && (drops || m.Empty()) {
			err = query.ErrInexact
		}
	}
	if err == nil && !m.Empty() {
		m.coverage.Incomplete, err = s.filling(ctx, m)
	}
	if err == nil && !m.Empty() {
		m.outages, err = s.data.Outages(ctx, m.Filter())
	}
	if err != nil {
		return nil, err
	}
	return answer(m, from, to)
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
	return s.metrics(r, func(m *metricsQuery, from, to time.Time) (any, error) {
		return s.graph(r, m, from, to, length, exemplars)
	})
}

func (s *server) graph(r *request, m *metricsQuery, from, to time.Time, length time.Duration, exemplars int) (_ any, err error) {
	if length == 0 {
		length = to.Sub(from) / defaultSteps
	}
	switch {
	case m.Compare != nil:
		length, err = 0, s.readRings(r.Context(), m, from, to, 0)
	case m.rings != nil:
		length = roundUp(length, time.Second)
		err = s.readRings(r.Context(), m, from, to, length)
	case !m.Empty():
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
	var estimates string
	if m.estimated() {
		all, estimates = m.withBounds(all)
	}
	lacks, r.warnings = m.judge(to, slices.ContainsFunc(m.steps, func(s step) bool { return !s.at.Equal(s.end) }), estimates)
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
	return s.metrics(r, func(m *metricsQuery, from, to time.Time) (any, error) {
		if m.instant = true; m.rings != nil {
			return s.instantOfRings(r, m, from, to)
		}
		return s.instantOfWindows(r, m, to)
	})
}

func (s *server) instantOfWindows(r *request, m *metricsQuery, to time.Time) (any, error) {
	if !m.Empty() {
		whole := step{start: m.From, end: m.To}
		for _, region := range m.Regions {
			if start, end := region.Align(m.From, m.To); region.Epoch > 0 {
				whole.start, whole.end = clock.Earlier(whole.start, start), clock.Later(whole.end, end)
			}
		}
		m.steps = []step{whole}
		if err := s.read(r.Context(), m, 0, 0); err != nil {
			return nil, err
		}
	}
	var lacks []string
	lacks, r.warnings = m.judge(to, to.After(m.Last), "")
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

func (s *server) instantOfRings(r *request, m *metricsQuery, from, to time.Time) (any, error) {
	if err := s.readRings(r.Context(), m, from, to, 0); err != nil {
		return nil, err
	}
	all, err := m.series(r.Context())
	if err != nil {
		return nil, err
	}
	var lacks []string
	estimates, warning := "", []keyValue{}
	if m.estimated() {
		all, estimates = m.withBounds(all)
	}
	lacks, r.warnings = m.judge(to, to.After(m.Last), estimates)
	switch {
	case len(all) == 0 && m.missesAny():
		return nil, grafana.ErrNoPoints(lacks)
	case m.estimated() && len(lacks) == 1:
		warning = append(warning, textPair(keyWarning, "an estimate"))
	case m.estimated():
		warning = append(warning, textPair(keyWarning, "an estimate, and some spans are missing"))
	case len(lacks) > 0:
		warning = append(warning, textPair(keyWarning, "some spans are missing"))
	}
	answer := instantAnswer{[]instantSeries{}, m.verdict}
	for _, one := range all {
		for _, p := range one.Samples { // a bound may have none
			answer.Series = append(answer.Series, instantSeries{slices.Concat(one.Labels, warning), p.Value})
		}
	}
	return answer, nil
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
	if m.key != nil {
		return s.readModels(ctx, m, q, first)
	} else if len(m.outages) > 0 || q.WithoutLost {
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
	g := &group{keys: make([]pcommon.Value, len(m.by))}
	for i, col := range m.by {
		value := col.of(l)
		if col == keyColumn {
			v, has := m.key.value(m.By[i].Field)
			g.keys[i], value = v, fmt.Sprint(v.AsString(), " ", v.Type(), has)
		} else if value == "" && l.Unknown {
			value = unknownValue
		} else if col.by == query.ByRegion {
			g.region = value
		}
		g.values = append(g.values, value)
	}
	return m.existing(g)
}

// existing returns the query's group that has the values of g. That is g, if there was none.
func (m *metricsQuery) existing(g *group) *group {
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
// cut means that a value lacks windows that are still on their way. estimates, if set, says how good those are.
func (m *metricsQuery) judge(to time.Time, cut bool, estimates string) (lacks, lines []string) {
	var all sums.Value
	for _, g := range m.groups {
		for _, v := range g.sums {
			all.Error, all.Coarsened, all.MayBeLow = max(all.Error, v.Error), all.Coarsened || v.Coarsened, all.MayBeLow || v.MayBeLow
		}
	}
	if estimates != "" {
		lines = append(lines, estimates)
	}
	if m.rings != nil {
		lines = append(lines, m.rings.notes...)
	}
	lines = append(lines, api.Warnings(m.coverage)...)
	if all.MayBeLow {
		lines = append(lines, "a model gave up some names or values, so some counts may be too low")
	}
	inexact := all.Coarsened && m.readsDurations()
	if inexact {
		lines = append(lines, fmt.Sprintf("a model was coarsened, so durations may be off by %.1f%%", 100*all.Error))
	}
	if lacks = slices.Clip(lines); m.aside != "" {
		lines = append(lines, m.aside)
	}
	if to.After(m.Last) && m.rings != nil {
		lines = append(lines, "the spans that ended after "+m.Last.UTC().Format(time.RFC3339)+" may not have arrived yet, and are left out")
	} else if to.After(m.Last) {
		lines = append(lines, "the windows after "+m.Last.UTC().Format(time.RFC3339)+" are not delivered yet")
	} else if m.Empty() {
		lines = append(lines, "the regions that the query selects have no history in this range")
	}
	if m.Message = strings.Join(lines, "; "); cut || m.rings != nil && len(lacks) > 0 || inexact || all.MayBeLow || m.Empty() || len(m.coverage.Gaps)+len(m.coverage.Incomplete) > 0 {
		m.Status = partial
	}
	return lacks, lines
}
