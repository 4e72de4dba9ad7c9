package analysis

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// The roles of spans, which are never added up unless the operator asks for allSpans.
const (
	servedSpans = "served"
	madeSpans   = "made"
	innerSpans  = "inner"
	allSpans    = "all"
)

// byRole is the labels that roleOf needs.
const byRole = query.ByKind | query.ByNested

func roleOf(l query.Labels) string {
	switch {
	case l.Kind.Serves() && !l.Nested:
		return servedSpans
	case l.Kind == span.KindClient || l.Kind == span.KindProducer:
		return madeSpans
	}
	return innerSpans
}

// line is a region's steps, or with no name, the total's.
type line struct {
	name  string
	steps []step
}

// step is the spans of one step. It has no rate if it has no seconds.
type step struct {
	tally
	partial bool // there may have been more: a region is missing, or a window is incomplete
}

// grid is the steps of a chart.
type grid struct {
	From  int64   `json:"from"` // in Unix seconds
	Step  float64 `json:"step"`
	Steps int     `json:"steps"`

	start  time.Time
	length time.Duration // of a step
	all    []delivery
}

func (s *Server) grid(ctx context.Context, f query.Filter) (g grid, _ error) {
	regions, err := s.regions(ctx, f)
	if err != nil {
		return g, err
	}
	g = newGrid(rangeOf(f), stepFor(f, regions))
	g.all, err = s.deliveries(ctx, interval{g.start, g.at(g.Steps).From}.in(f))
	return g, err
}

// newGrid returns the steps that cover a range, without its deliveries.
func newGrid(i interval, step time.Duration) grid {
	start := ledger.Floor(i.From, step)
	return grid{From: start.Unix(), Step: step.Seconds(), Steps: int(ledger.Ceil(i.To, step).Sub(start) / step), start: start, length: step}
}

func (g grid) at(i int) interval {
	from := g.start.Add(time.Duration(i) * g.length)
	return interval{from, from.Add(g.length)}
}

// lines returns each region's steps, and their total.
func (g grid) lines(points []point) (total line, lines []line) {
	total.steps = make([]step, g.Steps)
	for _, d := range g.all {
		l := g.line(d, points)
		for i := range l.steps {
			s, t := &l.steps[i], &total.steps[i]
			t.add(&s.tally)
			t.partial = t.partial || s.partial || s.seconds == 0 && d.begun(g.at(i))
		}
		lines = append(lines, l)
	}
	return total, lines
}

func (g grid) line(d delivery, points []point) line {
	l := line{d.Name, make([]step, g.Steps)}
	for i := range points {
		p := &points[i]
		if at := int(p.start.Sub(g.start) / g.length); p.Region == d.Name && at >= 0 && at < g.Steps {
			l.steps[at].add(&p.tally)
		}
	}
	for i := range l.steps {
		s, short := &l.steps[i], d.short.within(g.at(i))
		if s.seconds = d.whole.within(g.at(i)).seconds(); s.seconds > 0 {
			short = short.within(interval{d.First, d.Next})
		}
		if s.Spans > 0 && len(short) > 0 {
			s.seconds, s.partial = s.seconds+short.seconds(), true
		}
		if s.seconds > 0 {
			s.rate = s.Spans / s.seconds
		}
	}
	return l
}

// curve is a line for a chart. A gap is null, and so is a percentile of no spans.
type curve struct {
	Name    string     `json:"name"`           // of a region or a value
	Role    string     `json:"role,omitempty"` // as in a value's row
	Rate    []*float32 `json:"rate"`
	Errors  []*float32 `json:"errors"` // as a share
	P50     []*float32 `json:"p50"`
	P99     []*float32 `json:"p99"`
	Partial []bool     `json:"partial"` // there may have been more spans
}

func (l line) curve() curve {
	column := func() []*float32 { return make([]*float32, len(l.steps)) }
	c := curve{
		Name:    l.name,
		Rate:    column(),
		Errors:  column(),
		P50:     column(),
		P99:     column(),
		Partial: make([]bool, len(l.steps)),
	}
	for i, s := range l.steps {
		if s.seconds > 0 {
			c.Rate[i], c.Partial[i] = new(float32(s.rate)), s.partial
		}
		if s.Spans > 0 {
			c.Errors[i] = new(float32(s.errorShare()))
			c.P50[i], c.P99[i] = new(float32(s.Durations.Quantile(0.5))), new(float32(s.Durations.Quantile(0.99)))
		}
	}
	return c
}

// heat counts each step's spans in rows of half an octave.
type heat struct {
	Edges  []int64    `json:"edges_ns"` // one more than there are rows
	Counts [][]uint64 `json:"counts"`   // by step, then row
}

func (l line) heat() heat {
	const rowScale, leastRows = 1, 14
	const shift = hist.Scale - rowScale
	// The very quickest go in the lowest row, or one span of no length would stretch the scale.
	var all hist.Histogram
	for _, s := range l.steps {
		all = all.Merge(s.Durations)
	}
	rows := hist.Exponential(rowScale)
	lo, hi := rows.Of(max(all.Quantile(0.002), 1000)), rows.Of(max(all.Quantile(1), 1000))
	lo = min(lo, hi-leastRows+1)
	h := heat{Counts: make([][]uint64, len(l.steps))}
	for row := lo; row <= hi+1; row++ {
		edge, _ := rows.Bounds(row)
		h.Edges = append(h.Edges, edge)
	}
	for i, s := range l.steps {
		spans := make([]float64, hi-lo+1)
		for j, b := range s.Durations {
			spans[max(hist.Whole(b.Index)>>shift, lo)-lo] += s.SpansIn(s.Durations[j : j+1])
		}
		for _, n := range spans {
			h.Counts[i] = append(h.Counts[i], (&sums.Estimate{Spans: n}).Rounded().Count)
		}
	}
	return h
}

// charts is a service over time.
type charts struct {
	grid
	Role    string  `json:"role"` // of the spans that are shown
	Total   curve   `json:"total"`
	Regions []curve `json:"regions"`
	Heat    heat    `json:"heat"`
	// Estimated means that sampled spans count as all those that they stand for.
	Estimated bool      `json:"estimated"`
	Timeline  *timeline `json:"timeline,omitempty"`
}

// series is about the requests served, if there are any and no role is asked for.
func (s *Server) series(r *http.Request, f query.Filter) (any, error) {
	g, err := s.grid(r.Context(), f)
	if err != nil {
		return nil, err
	}
	page, err := parseSelection(r, f)
	if err != nil {
		return nil, err
	}
	q := page.sums()
	q.By, q.Step, q.WithoutLost = query.ByRegion|byRole, g.length, true
	c, other := charts{grid: g, Role: r.Form.Get("role"), Regions: []curve{}}, func(p point) bool { return roleOf(p.Labels) != servedSpans }
	var points []point
	if served := q; c.Role == "" && q.Kind == "" { // most services serve requests, and those alone are far less to add up
		served.By, served.Kind = query.ByRegion, query.Served
		if points, err = s.points(r.Context(), served); len(points) > 0 {
			c.Role = servedSpans
		}
	}
	if err == nil && len(points) == 0 {
		points, err = s.points(r.Context(), q)
	}
	if err != nil {
		return nil, err
	}
	if c.Role == "" && slices.ContainsFunc(points, func(p point) bool { return !other(p) }) {
		c.Role, points = servedSpans, slices.DeleteFunc(points, other)
	}
	c.Role, c.Estimated = cmp.Or(c.Role, allSpans), slices.ContainsFunc(points, func(p point) bool { return p.Sampled })
	total, lines := g.lines(points)
	c.Total, c.Heat = total.curve(), total.heat()
	for _, l := range lines {
		c.Regions = append(c.Regions, l.curve())
	}
	if page.role = c.Role; hasTimeline(page, g) {
		c.Timeline, err = s.timeline(r.Context(), page, g, lines)
	}
	return c, err
}
