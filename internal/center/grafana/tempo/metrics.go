package tempo

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/api"
	"tracefold/internal/center/grafana"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span/hist"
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
		if length = to.Sub(from) / defaultSteps; m.rings == nil {
			length = roundUp(length, query.StoredStep(length))
		}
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

func roundUp(d, unit time.Duration) time.Duration {
	const longest = 100 * 365 * 24 * time.Hour // so that nothing overflows
	return max((min(d, longest)+unit-1)/unit, 1) * unit
}

// shortestStep returns the shortest step that cuts no window, though their length may have changed, and none of the longer steps in which old sums are kept.
func (m *metricsQuery) shortestStep() time.Duration {
	var lengths []time.Duration
	for _, r := range m.Regions {
		if r.Epoch > 0 {
			lengths = append(lengths, r.Lengths(m.From, m.To)...)
			for _, run := range r.CoarseRuns(m.From, m.To) {
				lengths = append(lengths, run.Step)
			}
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
	// A histogram that is thinned to some quantiles cannot be cut or added to another. Rows whose dimensions are Unknown come apart from the rest.
	if !m.testsDurations() && len(m.apart)+len(q.ByDimensions) == 0 && len(m.outages) == 0 && len(m.Quantiles) > 0 {
		q.Quantiles = slices.Sorted(slices.Values(m.Quantiles))
	}
	found, err := s.data.Sums(ctx, q)
	if err != nil {
		return err
	} else if slices.ContainsFunc(found.Incomplete, query.LacksExactCounts) {
		return errNoRoots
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

var errNoRoots = invalid("an earlier release summed some of these windows, without telling root spans apart")

// The values of a label for the spans that lack an attribute, and for those whose value the sums did not keep.
const noValue, unknownValue = "nil", "(unknown)"

func (m *metricsQuery) groupOf(l *query.Labels) *group {
	g := &group{keys: make([]pcommon.Value, len(m.by))}
	for i, col := range m.by {
		value := col.of(l)
		switch {
		case col == keyColumn:
			v, has := m.key.value(m.By[i].Field)
			g.keys[i], value = v, fmt.Sprint(v.AsString(), " ", v.Type(), has)
		case value == "" && l.Unknown:
			value = unknownValue
		case col.by == query.ByRegion:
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
	switch {
	case (cut || to.After(m.Last)) && m.rings != nil:
		lines = append(lines, "the spans that ended after "+m.Last.UTC().Format(time.RFC3339)+" may not have arrived yet, and are left out")
	case to.After(m.Last):
		lines = append(lines, m.Undelivered())
	case m.Empty():
		lines = append(lines, "the regions that the query selects have no history in this range")
	}
	if m.Message = strings.Join(lines, "; "); cut || m.rings != nil && (estimates != "" || len(m.rings.notes) > 0) || inexact || all.MayBeLow || m.Empty() || len(m.coverage.Gaps)+len(m.coverage.Incomplete) > 0 {
		m.Status = partial
	}
	return lacks, lines
}
