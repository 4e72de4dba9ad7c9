package check

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"tracefold/internal/span"
	"tracefold/internal/tools/load/sent"
)

// row is what the center shows of one key in one window.
type row struct {
	count, errors int64
	p50, p99      float64
}

// view is one way of looking at a window: by a query, or through regenerated traces.
type view struct {
	counts, percentiles string // the verdicts that it adds to
	worst               *float64
	rows                map[key]row
	queried             bool   // it is not of regenerated spans
	split               bool   // its keys are
	service             string // the only one that it shows, if not empty
}

func (c *checker) checkOperations(ctx context.Context, start int64) error {
	var answer struct{ Operations []operation }
	if err := c.getJSON(ctx, "operations", between(start, start+c.want.length), &answer); err != nil {
		return err
	}
	rows, total := make(map[key]row, len(answer.Operations)), int64(0)
	for _, o := range answer.Operations {
		k := whole(o.Service, o.Name)
		if _, twice := rows[k]; twice || o.Region != c.region {
			c.judge(Counts, false, "%s: %v is listed twice, or for region %q", c.place(start), k, o.Region)
		}
		rows[k], total = row{o.Count, o.Errors, o.P50, o.P99}, total+o.Count
		if d := c.want.drifts[o.Service]; d != nil {
			d.counted += o.Count
		}
	}
	// The list is older than this answer, and other senders' late spans may have come since.
	if w := c.find(start); w != nil && !c.OtherSenders {
		c.judge(Counts, w.Spans == total, "%s: the list of windows says %d spans, and its operations add up to %d", c.place(start), w.Spans, total)
	}
	c.compare(start, view{counts: Counts, percentiles: Percentiles, worst: &c.QueryError, rows: rows, queried: true})
	return nil
}

// checkRows is checkOperations with each operation split by three of its dimensions.
func (c *checker) checkRows(ctx context.Context, start int64) error {
	if !c.want.rows {
		return nil
	}
	var answer struct{ Operations []operation }
	query := between(start, start+c.want.length)
	query["by"] = []string{span.DimEnvironment, span.DimVersion, span.DimHTTPStatus}
	if err := c.getJSON(ctx, "operations", query, &answer); err != nil {
		return err
	}
	rows := make(map[key]row, len(answer.Operations))
	for _, o := range answer.Operations {
		if w := c.want.windows[start]; o.Unknown && !c.DenyCoarsened {
			if len(w.unsplit) == 0 {
				c.note("%s does not know the dimensions of some services, such as %s, so their rows were held only to totals and upper bounds", c.place(start), o.Service)
			}
			w.unsplit[o.Service] = true
		}
		d := o.Dimensions
		k := whole(o.Service, o.Name).in(sent.Row{Environment: d[span.DimEnvironment], Version: d[span.DimVersion], HTTPStatus: d[span.DimHTTPStatus]})
		rows[k] = row{rows[k].count + o.Count, rows[k].errors + o.Errors, o.P50, o.P99}
	}
	c.compare(start, view{counts: Rows, percentiles: Rows, worst: &c.QueryError, rows: rows, split: true, queried: true})
	return nil
}

// compare holds a view against the records, key by key.
func (c *checker) compare(start int64, v view) {
	w, flagged := c.want.windows[start], c.coarsened(start)
	byService := map[string][]key{}
	for service, s := range w.services {
		for n := range s.cells {
			if n.split == v.split {
				byService[service] = append(byService[service], key{service, n})
			}
		}
	}
	for k := range v.rows {
		if k.split == v.split && w.cell(k) == nil && (c.want.services[k.service] || !c.OtherSenders) {
			byService[k.service] = append(byService[k.service], k)
		}
	}
	for _, service := range slices.Sorted(maps.Keys(byService)) {
		if v.service != "" && service != v.service {
			continue
		}
		keys := byService[service]
		declared, isFlagged := flagged[service]
		if v.split && w.unsplit[service] {
			// In regenerated spans, a dimension that the row lacks is dealt like any other attribute.
			if c.compareTotals(start, v, keys); v.queried {
				c.compareKnown(start, v, keys)
			}
			continue
		}
		// A folded service shows names that nobody sent, and promises only its totals.
		if isFlagged && slices.ContainsFunc(keys, func(k key) bool { return w.cell(k) == nil }) {
			c.compareTotals(start, v, keys)
			continue
		}
		slices.SortFunc(keys, key.compare)
		for _, k := range keys {
			want := w.cell(k)
			if want == nil {
				want = &cell{}
			}
			if c.compareCounts(start, v, k, boundsOf(want), v.rows[k]) {
				c.comparePercentiles(start, v, k, want, max(declared, c.MaxError), isFlagged)
			}
		}
	}
}

// bounds is how many good and failed spans a key must and may have.
type bounds struct{ mustGood, mustFail, mayGood, mayFail int64 }

func boundsOf(cells ...*cell) (b bounds) {
	for _, c := range cells {
		if c != nil {
			b.mustGood = b.mustGood + int64(len(c.must.durations)) - c.must.errors
			b.mustFail += c.must.errors
			b.mayGood = b.mayGood + int64(len(c.may.durations)) - c.may.errors
			b.mayFail += c.may.errors
		}
	}
	return b
}

func (b bounds) String() string {
	s := fmt.Sprintf("%d spans with %d errors were acknowledged", b.mustGood+b.mustFail, b.mustFail)
	if b.mayGood+b.mayFail > 0 {
		s += fmt.Sprintf(", and %d more with %d errors may count", b.mayGood+b.mayFail, b.mayFail)
	}
	return s
}

func within(n, least, more int64) bool { return least <= n && n <= least+more }

func (c *checker) compareCounts(start int64, v view, k key, b bounds, got row) bool {
	if within(got.count-got.errors, b.mustGood, b.mayGood) && within(got.errors, b.mustFail, b.mayFail) {
		return c.judge(v.counts, true, "")
	}
	return c.judge(v.counts, false, "%s: %v has %d spans with %d errors, but %v", c.place(start), k, got.count, got.errors, b)
}

func (c *checker) compareTotals(start int64, v view, keys []key) {
	var (
		cells []*cell
		got   row
	)
	for _, k := range keys {
		cells = append(cells, c.want.windows[start].cell(k))
		got.count, got.errors = got.count+v.rows[k].count, got.errors+v.rows[k].errors
	}
	c.compareCounts(start, v, whole(keys[0].service, "(all operations)"), boundsOf(cells...), got)
}

// compareKnown holds each row of a service that lacks some dimensions to the rows that were sent and could be in it.
func (c *checker) compareKnown(start int64, v view, keys []key) {
	sentRows := map[string][]key{}
	for _, k := range keys {
		if c.want.windows[start].cell(k) != nil {
			sentRows[k.operation] = append(sentRows[k.operation], k)
		}
	}
	fits := func(shown, sent string) bool { return shown == "" || shown == sent }
	for _, k := range keys {
		if v.rows[k].count == 0 || sentRows[k.operation] == nil { // or its name is folded too
			continue
		}
		var cells []*cell
		for _, s := range sentRows[k.operation] {
			if fits(k.row.Environment, s.row.Environment) && fits(k.row.Version, s.row.Version) && fits(k.row.HTTPStatus, s.row.HTTPStatus) {
				cells = append(cells, c.want.windows[start].cell(s))
			}
		}
		b := boundsOf(cells...)
		c.compareCounts(start, v, k, bounds{mayGood: b.mustGood + b.mayGood, mayFail: b.mustFail + b.mayFail}, v.rows[k])
	}
}

// rank is the index of a nearest-rank percentile among n sorted values.
func rank(percent, n int) int { return (percent*n+99)/100 - 1 }

// comparePercentiles needs a count that is within the cell's bounds. If that
// includes k of the spans that may count, a percentile lies between its value
// with the k shortest of them and its value with the k longest.
func (c *checker) comparePercentiles(start int64, v view, k key, want *cell, limit float64, flagged bool) {
	got := v.rows[k]
	if got.count == 0 {
		return
	}
	want.must.sort()
	must, may := want.must.durations, want.may.durations
	shortest, longest := must, must
	if extra := int(got.count) - len(must); extra > 0 {
		slices.Sort(may)
		shortest, longest = slices.Concat(must, may[:extra]), slices.Concat(must, may[len(may)-extra:])
		slices.Sort(shortest)
		slices.Sort(longest)
	}
	for percent, value := range map[int]float64{50: got.p50, 99: got.p99} {
		i := rank(percent, len(shortest))
		off, truth := relativeError(value, shortest[i], longest[i])
		if !flagged {
			*v.worst = max(*v.worst, off)
		}
		if off <= limit {
			c.judge(v.percentiles, true, "")
			continue
		}
		c.judge(v.percentiles, false, "%s: %v has a p%d of %v, which is %.2f%% from the true %v of %d spans; the limit is %.2f%%",
			c.place(start), k, percent, time.Duration(value), 100*off, time.Duration(truth), got.count, 100*limit)
	}
}

// relativeError is how far value is from the nearest duration from least to most, and that duration.
func relativeError(value float64, least, most sent.Duration) (off, nearest float64) {
	lo, _ := least.Bounds()
	_, hi := most.Bounds()
	nearest = min(max(value, lo), hi)
	if nearest == 0 {
		return min(max(value, -value), 1), 0 // a zero is exact, so anything else is wholly wrong
	}
	return max(value-nearest, nearest-value) / nearest, nearest
}

// checkDrifting requires that spans with bad clocks, each of which several windows may hold, count once in all.
func (c *checker) checkDrifting() {
	totals := map[string][]*cell{}
	for _, w := range c.want.windows {
		for service, s := range w.services {
			if c.want.drifts[service] != nil {
				totals[service] = append(totals[service], s.wholes()...)
			}
		}
	}
	for _, service := range slices.Sorted(maps.Keys(totals)) {
		b, d := boundsOf(totals[service]...), c.want.drifts[service]
		least, more := b.mustGood+b.mustFail+d.acknowledged, b.mayGood+b.mayFail-d.allowances+d.spans-d.acknowledged
		c.judge(Counts, within(d.counted, least, more), "%s: %s, which has a bad clock, has %d spans over all windows, but %d were acknowledged and %d more may count",
			c.region, service, d.counted, least, more)
	}
}
