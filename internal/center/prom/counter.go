package prom

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"golang.org/x/sync/errgroup"

	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span/hist"
)

// regionsAtOnce is how many regions one selector reads together.
const regionsAtOnce = 4

// Estimate is among the Infos of an answer that weights sampled spans.
const Estimate = "this is an estimate, weighted by the sampling rate that spans state"

// cell is a series in one slot.
type cell struct {
	exists bool
	value  float64
	spread spread
}

// table adds up the series of one metric.
type table struct {
	*source
	s      *selector
	m      *metric
	rows   *rows
	slots  int
	bounds [][]bound
	series map[query.Labels][]cell
	sum    running

	worstError       float64 // of the percentiles of a coarsened service
	coarsened        bool
	mayBeLow         bool
	sampled, unknown bool
}

func (src *source) counter(ctx context.Context, s *selector, m *metric, g *grid, regions []*ledger.Region) ([]promql.Series, error) {
	rows, err := src.rows(ctx, s, m)
	if rows == nil {
		return nil, err
	}
	t := &table{source: src, s: s, m: m, rows: rows, slots: len(g.slots), bounds: s.boundGroups(m), series: map[query.Labels][]cell{}}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(regionsAtOnce)
	// Regions are added in order, so that every node rounds alike.
	turn := make(chan struct{})
	close(turn)
	groups := src.groups(s, g, regions)
	whole := overStretches(rows.SumsQuery, groups)
	reading.Go(func() error { return src.warnOfDoubts(ctx, m, whole) })
	for _, group := range groups {
		mine, next := turn, make(chan struct{})
		turn = next
		reading.Go(func() error {
			defer close(next)
			tracks, err := src.busiest(ctx, s, m, rows, group)
			group.withoutExactCounts(tracks)
			tracks, err = src.setAsideUnjudged(group, tracks), cmp.Or(err, src.warnOfBadClocks(ctx, rows.SumsQuery, group))
			for <-mine; err == nil && len(tracks) > 0; tracks = tracks[1:] {
				if err = ctx.Err(); err == nil {
					err = t.add(group, tracks[0])
				}
			}
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	if err := src.Take(g.bytes(len(t.series) * max(len(t.bounds), 1))); err != nil {
		return nil, err
	}
	t.warnOfFlags()
	var all []promql.Series
	for key, cells := range t.series {
		series, err := t.output(s.labels(m, rows, key), g, cells)
		if err != nil {
			return nil, err
		}
		all = append(all, series...)
	}
	return all, nil
}

func (s *selector) labels(m *metric, rows *rows, key query.Labels) *labels.Builder {
	b := labels.NewBuilder(labels.EmptyLabels()).Set(labelRegion, key.Region)
	if s.mode == total && s.quantile == nil {
		b.Set(labelName, m.name)
	}
	rows.labels(b, key)
	return b
}

// setAsideUnjudged removes the spans that a filter can neither take nor refuse. Beside them, no match does not mean zero.
func (src *source) setAsideUnjudged(g group, tracks []*track) []*track {
	return slices.DeleteFunc(tracks, func(tr *track) bool {
		if tr.Lacks.Code != "" && len(tr.points) > 0 {
			src.note(&src.warnings, tr.Lacks.String())
		} else if tr.Unjudged && len(tr.points) > 0 {
			src.note(&src.warnings, mark.Unjudged.Sentence())
			for i, st := range g.list {
				at, _ := slices.BinarySearchFunc(tr.points, st.from, func(p query.Point, t time.Time) int { return p.Start.Compare(t) })
				g.list[i].known = st.known && (at == len(tr.points) || !tr.points[at].Start.Before(st.to))
			}
		}
		return tr.Unjudged
	})
}

func (src *source) warnOfBadClocks(ctx context.Context, q query.SumsQuery, g group) error {
	if len(g.list) == 0 {
		return nil
	}
	q.From, q.To, q.Shifts = g.list[0].from, g.list[len(g.list)-1].to, g.shifts
	found, err := src.BadClocks(ctx, g.regions, q)
	src.note(&src.warnings, api.Warnings(query.Coverage{BadClocks: found})...)
	return err
}

// add slides over a track, and adds its value in each stretch to its series.
func (t *table) add(g group, tr *track) error {
	const cellBytes = 48
	if t.rows.job.refuses(tr.Labels) {
		return nil
	}
	var grown int
	key := t.rows.series(tr.Labels)
	if t.s.keeps(labelRegion) {
		key.Region = g.regions[0].Name
	}
	cells := t.series[key]
	if cells == nil {
		cells = make([]cell, t.slots)
		t.series[key], grown = cells, seriesBytes+cellBytes*t.slots
	}
	sum, hours := &t.sum, tr.hours
	sum.reset()
	var oldest, next int
	for _, st := range g.list {
		for ; next < len(tr.points) && tr.points[next].Start.Before(st.to); next++ {
			v := &tr.points[next].Value
			sum.add(v, 1)
			t.mayBeLow, t.sampled, t.unknown = t.mayBeLow || v.MayBeLow, t.sampled || v.Sampled, t.unknown || tr.Unknown
			if v.Coarsened {
				t.coarsened = true
				t.worstError = max(t.worstError, v.Error)
			}
		}
		for ; oldest < next && tr.points[oldest].Start.Before(st.from); oldest++ {
			sum.add(&tr.points[oldest].Value, -1)
		}
		for len(hours) > 0 && hours[0].Start.Before(st.since) {
			hours = hours[1:]
		}
		if sum.count > 0 || sum.errors > 0 || st.known && len(hours) > 0 && hours[0].Start.Before(st.until) {
			grown += cells[st.slot].add(t.m, sum, st.scale*max(tr.Weight, 1))
		}
	}
	return t.Take(int64(grown))
}

func (t *table) warnOfFlags() {
	if t.coarsened && t.m.edges {
		t.note(&t.warnings, "some of these calls are coarsened: see tracefold_window_coarsened")
	}
	if t.unknown && !t.s.keeps(anyLabel) {
		t.note(&t.warnings, "some spans lack a label that they are grouped by, since their dimensions were folded, or did not yet include it")
	}
	if t.sampled && t.m.weighted {
		t.note(&t.infos, Estimate)
	} else if t.sampled {
		t.note(&t.infos, "these are the spans received, of which some were sampled; "+estimateOf("traces_*")+" weights them")
	}
	if t.coarsened && t.m.measure > failures {
		t.note(&t.warnings, fmt.Sprintf("some of these spans are coarsened: their durations are within %.1f%%", 100*t.worstError))
	}
	if t.mayBeLow {
		t.note(&t.warnings, mark.FoldedAway.Sentence())
	}
}

// running is the sum of some points.
type running struct {
	count, errors int64
	buckets       [hist.FineBuckets]int64
	lo, hi        int // the rest of buckets is zero
}

func (r *running) reset() {
	if r.lo < r.hi {
		clear(r.buckets[r.lo:r.hi])
	}
	r.count, r.errors, r.lo, r.hi = 0, 0, len(r.buckets), 0
}

func (r *running) add(v *sums.Value, sign int64) {
	r.count += sign * int64(v.Count)
	r.errors += sign * int64(v.Errors)
	for _, b := range v.Durations {
		r.buckets[b.Index] += sign * int64(b.Count)
	}
	if n := len(v.Durations); n > 0 {
		r.lo = min(r.lo, int(v.Durations[0].Index))
		r.hi = max(r.hi, int(v.Durations[n-1].Index)+1)
	}
	for r.lo < r.hi && r.buckets[r.lo] == 0 {
		r.lo++
	}
	for r.lo < r.hi && r.buckets[r.hi-1] == 0 {
		r.hi--
	}
	if r.lo == r.hi {
		r.lo, r.hi = len(r.buckets), 0
	}
}

// add returns the bytes by which the cell grew.
func (c *cell) add(m *metric, sum *running, scale float64) int {
	c.exists = true
	switch m.measure {
	case calls:
		c.value += scale * float64(sum.count)
	case failures:
		c.value += scale * float64(sum.errors)
	case totalTime:
		var ns float64
		for i := sum.lo; i < sum.hi; i++ {
			ns += float64(sum.buckets[i]) * bucketValues[i]
		}
		c.value += scale * ns / float64(m.unit)
	default:
		if sum.lo < sum.hi {
			return c.spread.add(sum.lo, sum.buckets[sum.lo:sum.hi], scale)
		}
	}
	return 0
}
