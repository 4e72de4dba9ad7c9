package tempo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/grafana"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/search"
	"tracefold/internal/span/search/traceql"
)

// ringCount is what a query for metrics has besides, when the regions count its spans in their rings.
type ringCount struct {
	spans *search.Query
	count search.Count // without its Query, which differs by region
	// ofRegion says for each field of by whether it is the region's name, which only the center knows.
	ofRegion []bool

	shares map[string]float64 // of the requests that each region read
	notes  []string           // what the answer lacks, besides the windows' marks
	// absent are the times of which the rings have too little to draw, and doubted those of which they may lack something.
	absent, doubted []ledger.Range
}

// newRingCount turns a query into a question to the rings, or says why they cannot answer it.
func newRingCount(q *traceql.Query, dimensions []string) (*ringCount, error) {
	c := &ringCount{count: search.Count{Share: cmp.Or(q.Metric.Sample, 1)}, shares: map[string]float64{}}
	onlyRoots := slices.ContainsFunc(traceql.Terms(*q.Spans.Spans), func(term search.Condition) bool {
		return term.Field == search.ParentID && term.Value == search.NoParent && term.Op != search.NotEqual
	})
	var err error
	own := func(f search.Field) search.Field {
		switch root, ofRoot := rootFields[f]; {
		case ofRoot && onlyRoots:
			return root
		case ofRoot:
			err = invalid("metrics count each span by itself, so they know %s only of roots; add nestedSetParent < 0", f)
		case f == traceql.TraceDuration, f == traceql.TraceID, f == traceql.Synthetic:
			err = invalid("metrics count each real span by itself, so they cannot use the field %s", f)
		}
		return f
	}
	names := func(f traceql.Field) []string { // as in the sums, a dimension stands for all its names
		col, _ := columnOf(f, dimensions)
		if all := span.NamesOf(col.dimension); len(all) > 0 {
			return all
		}
		return []string{f.Key}
	}
	set := func(spans search.Condition) *search.Query {
		return &search.Query{Spans: new(traceql.WithKeys(traceql.WithFields(spans, own), names))}
	}
	c.spans = set(*q.Spans.Spans)
	if compare := q.Metric.Compare; compare != nil {
		c.count.Compare = new(compare.Selection)
		c.count.Compare.Query = set(*compare.Selection.Query.Spans)
	}
	for _, f := range q.Metric.By {
		col, _ := columnOf(f, dimensions)
		switch c.ofRegion = append(c.ofRegion, col.by == query.ByRegion); {
		case col.by == query.ByRegion:
		case f.Field == traceql.Unscoped:
			c.count.By = append(c.count.By, search.Grouping{Keys: names(f), In: []search.Field{search.OfSpan, search.OfProcess}})
		case f.Key != "":
			c.count.By = append(c.count.By, search.Grouping{Keys: names(f), In: []search.Field{f.Field}})
		case f.Field == search.Duration, f.Field == search.SpanID, f.Field == search.ParentID:
			err = invalid("metrics cannot be grouped by %s", f.Label)
		default:
			c.count.By = append(c.count.By, search.Grouping{Field: own(f.Field)})
		}
	}
	switch q.Metric.Function {
	case traceql.Rate, traceql.Count, traceql.Compare:
	case traceql.Histogram:
		c.count.Durations = search.ByPower
	default:
		c.count.Durations = search.InHistogram
	}
	return c, err
}

// readRings reads a range in steps of a length, which count from the Unix epoch, or in one step if that is zero.
// It leaves out the last seconds, whose spans are still on their way.
func (s *server) readRings(ctx context.Context, m *metricsQuery, from, to time.Time, length time.Duration) error {
	c, settled := m.rings, s.data.Now().Add(-exact.Lag).Truncate(time.Second)
	from, m.steps = clock.Later(from, time.Unix(1, 0)), nil
	switch end := clock.Earlier(to, settled); {
	case !from.Before(end):
		return grafana.ErrNoPoints([]string{"only the spans that ended before " + settled.UTC().Format(time.RFC3339) + " have all arrived and can be counted"})
	case length == 0:
		m.steps = []step{{from, end, end}}
	case end.Sub(from)/length >= grafana.MaxSteps:
		return grafana.ErrTooManyPoints
	default:
		for start := ledger.Floor(from, length); start.Before(end); start = start.Add(length) {
			m.steps = append(m.steps, step{start, clock.Earlier(start.Add(length), settled), start.Add(length)})
		}
	}
	m.From, m.To, m.Last = m.steps[0].start, m.steps[len(m.steps)-1].end, settled
	c.count.From, c.count.To, c.count.Step = max(m.From.UnixNano(), 1), m.To.UnixNano(), length

	var err error
	if m.Regions, err = s.data.Regions(ctx); err != nil {
		return err
	}
	counts := map[string]search.Count{}
	m.Regions = slices.DeleteFunc(m.Regions, func(r query.Region) bool {
		count, facts := c.count, traceql.Facts{traceql.Region: r.Name}
		if count.Query = traceql.Prune(traceql.Bind(c.spans, facts)); count.Query == nil {
			return true
		} else if count.Compare != nil {
			count.Compare = &search.Sought{Query: traceql.Bind(count.Compare.Query, facts), From: count.Compare.From, To: count.Compare.To}
		}
		counts[r.Name] = count
		return false
	})
	if m.Function == traceql.Rate {
		m.beginWithRegions(counts)
	}
	found, err := s.real.CountRings(ctx, counts)
	if errors.Is(err, query.ErrForbidden) {
		return fmt.Errorf("%w: this query needs a count of real spans, as %s", err, m.notInSums)
	} else if err != nil {
		return err
	}
	wide := map[string]bool{}
	for _, r := range found {
		for _, attribute := range r.Wide {
			wide[attribute] = true
		}
	}
	for _, r := range found {
		m.noteRings(r)
		if err := m.addCells(r, wide); err != nil {
			return err
		}
	}
	if m.instant && m.Function == traceql.Rate && len(c.absent) > 0 { // that time would pass for one without traffic
		return grafana.ErrNoPoints(append(c.notes, "ask for the rate of a later range"))
	}
	if err := m.settleEstimates(); err != nil {
		return err
	}
	if c.count.Compare != nil {
		m.keepCompared(slices.Sorted(maps.Keys(wide)))
	}
	return s.noteWindows(ctx, m)
}

// beginWithRegions shortens the step in which the oldest region began, as the sums do, so that a rate is not spread over the time before.
// If that is the only step, the counts leave out the spans that ended earlier.
func (m *metricsQuery) beginWithRegions(counts map[string]search.Count) {
	began := m.To
	for _, r := range m.Regions {
		began = clock.Earlier(began, r.First)
	}
	i := slices.IndexFunc(m.steps, func(s step) bool { return s.start.Before(began) && began.Before(s.end) })
	if i < 0 {
		return
	}
	m.steps[i].start = began
	for region, count := range counts {
		if count.Step == 0 {
			count.From = began.UnixNano()
			counts[region] = count
		}
	}
}

func (m *metricsQuery) wholeRange(region string) ledger.Range {
	return ledger.Range{Region: region, Start: m.From, End: m.To}
}

// noteRings notes what a region's rings lack of the range.
func (m *metricsQuery) noteRings(r archive.RegionCounts) {
	c, i := m.rings, slices.IndexFunc(m.Regions, func(known query.Region) bool { return known.Name == r.Region })
	note := func(list *[]ledger.Range, from, to time.Time, format string, args ...any) {
		if from.Before(m.To) && to.After(m.From) {
			*list = append(*list, ledger.Range{Region: r.Region, Start: from, End: to})
			c.notes = append(c.notes, r.Region+": "+fmt.Sprintf(format, args...))
		}
	}
	if r.Failure != "" { // every step lacks it alike, so the others' spans make a graph without false dips
		note(&c.doubted, m.From, m.To, "none of its spans are counted, as %s", r.Failure)
		return
	}
	c.shares[r.Region] = r.Share
	for _, key := range r.DroppedKeys {
		note(&c.doubted, m.From, m.To, "it drops the key %q, so no span has it", key)
	}
	for _, gap := range r.Gaps { // a span may arrive at any time after its end
		note(&c.doubted, m.From, cmp.Or(gap.To, m.To), "%s", gap.Why)
	}
	known := m.Regions[i]
	if r.Unbroken && (known.Epoch == 0 || !r.HeldFrom.After(known.First.Add(known.Window))) { // its rings are as old as it is
		m.First = clock.Earlier(m.First, r.HeldFrom)
		return
	}
	m.First = clock.Earlier(m.First, cmp.Or(known.First, m.From))
	note(&c.absent, cmp.Or(known.First, m.From), r.HeldFrom, "its rings hold every span only since %s", exact.Clock(r.HeldFrom.UnixNano()))
}

// noteWindows adds those marks of the delivered windows that are true of the rings too: spans that the regions did not take,
// spans that have yet to come, and bad clocks. The windows cannot tell which services meet the other conditions, so each late one counts.
func (s *server) noteWindows(ctx context.Context, m *metricsQuery) error {
	if m.Empty() {
		return nil
	}
	services := newRowFilter(nil)
	for _, term := range traceql.Terms(*m.rings.spans.Spans) {
		if term.Field == search.Service {
			_ = services.add(term) // a condition that it refuses narrows nothing
		}
	}
	q := services.question(m.Filter(), nil)
	q.CountsOnly = true
	found, err := s.data.Sums(ctx, q)
	if err != nil {
		return err
	}
	filling, err := s.filling(ctx, services.question(query.Filter{}, []column{{by: query.ByService}}), m.To, func(region string) bool {
		return slices.ContainsFunc(m.Regions, func(r query.Region) bool { return r.Name == region })
	})
	if err != nil {
		return err
	}
	for i := range filling { // the rings have newer spans than the delivered windows do
		filling[i].End = clock.Later(filling[i].End, m.To)
	}
	refused := slices.DeleteFunc(slices.Clone(found.Incomplete), func(r mark.Mark) bool { return !r.Reason.Code.TurnedAway() && r.Reason.Code != mark.LateTurnedAway })
	m.coverage.Incomplete, m.coverage.BadClocks = slices.Concat(refused, filling), found.BadClocks
	m.outages, err = s.data.Outages(ctx, m.Filter())
	return err
}

// addCells adds a region's counts to their groups, but for those of some attributes in a comparison.
func (m *metricsQuery) addCells(r archive.RegionCounts, wide map[string]bool) error {
	c, groups := m.rings, make([]*group, len(r.Groups))
	width := len(c.count.By)
	if c.count.Compare != nil {
		width = comparedLabels
	}
	for _, cell := range r.Cells {
		if cell.Group < 0 || cell.Group >= len(groups) || cell.Step < 0 || cell.Step >= len(m.steps) || len(r.Groups[cell.Group]) != width {
			return fmt.Errorf("the counts of %s are damaged", r.Region)
		}
		labels := r.Groups[cell.Group]
		if c.count.Compare != nil && wide[labels[1].Text()] {
			continue
		}
		if groups[cell.Group] == nil {
			groups[cell.Group] = m.ringGroup(r.Region, labels)
		}
		groups[cell.Group].addCell(r.Region, cell, c.count.Durations)
		m.counted[r.Region] = true
	}
	return nil
}

// ringGroup returns the group of a region's spans that have some labels.
func (m *metricsQuery) ringGroup(region string, labels []search.Label) *group {
	g := &group{}
	if m.Compare != nil {
		g.values, g.labels = []string{labels[0].Text(), labels[1].Text(), string(labels[2])}, comparedPairs(labels[0].Text(), labels[1].Text(), labels[2])
		return m.existing(g)
	}
	for i, f := range m.By {
		label := search.StringLabel + search.Label(region)
		if m.rings.ofRegion[i] {
			g.region = region
		} else {
			label, labels = labels[0], labels[1:]
		}
		g.values, g.labels = append(g.values, string(label)), append(g.labels, pair(f.Label, valueOf(label)))
	}
	return m.existing(g)
}

func valueOf(l search.Label) pcommon.Value {
	if l == "" {
		return pcommon.NewValueStr(noValue)
	}
	switch l[:1] { // a region has written these texts, so they can be read
	case search.IntLabel:
		n, _ := strconv.ParseInt(l.Text(), 10, 64)
		return pcommon.NewValueInt(n)
	case search.DoubleLabel:
		x, _ := strconv.ParseFloat(l.Text(), 64)
		return pcommon.NewValueDouble(x)
	case search.BoolLabel:
		return pcommon.NewValueBool(l.Text() == "true")
	}
	return pcommon.NewValueStr(l.Text())
}
