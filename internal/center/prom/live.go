package prom

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"tracefold/internal/center/api"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/recent"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/live"
	"tracefold/internal/span/hist"
)

// The live series are read as the exact ones are, with ticks of 5 s in the place of windows. A time shows the requests that ended by its tick.
// The last ticks still wait for spans, so an instant query about the present counts by delivery instead. See docs/reference/live.md.

// Provisional is among the Infos of an answer that has live counts.
const Provisional = "the live counts are provisional: a span that is sent again counts again, and the exact counts follow with its window"

// present is how far back an instant query is about the present, if its tick is not whole yet. Within surelyPresent it is so whatever the region's clock says.
const present, surelyPresent = 4 * live.Tick, live.Tick

// No pattern of names selects these, so that they never add to an exact count.
var liveMetrics = changed(slices.Concat(
	[]*metric{counter(live.RequestsName, nil, calls, live.RequestsHelp)},
	durations(live.DurationsName, nil, time.Second, live.DurationsHelp),
	[]*metric{{name: live.CompleteName, family: live.CompleteName, kind: "gauge", help: live.CompleteHelp}},
), func(m *metric) { m.live = true })

// counts reports whether a metric is a counter or a histogram.
func (m *metric) counts() bool { return m.kind != "gauge" }

func (s *selector) isLive() bool { return len(s.metrics) == 1 && s.metrics[0].live }

// ticks returns how many make up the selector's range.
func (s *selector) ticks() int64 { return max(live.Ticks(s.over.Round(live.Tick)), 1) }

// liveIndex has the bucket of package hist for each live one.
var liveIndex = func() (index [live.Buckets]uint16) {
	for bucket := range index {
		index[bucket] = hist.Index(live.Value(bucket))
	}
	return index
}()

// liveRegions returns the selector's regions, with those that have sent live counts but no window yet.
func (src *source) liveRegions(s *selector) []string {
	names := src.cfg.Live.Regions()
	for _, r := range src.Regions {
		names = append(names, r.Name)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return !s.matchers.allow(labelRegion, name) })
}

// liveView returns a region's counts as the query first saw them, so that both sides of a ratio have the same reports.
func (src *source) liveView(region string) recent.View {
	v, ok := src.liveViews[region]
	if !ok {
		if v = src.cfg.Live.View(region); src.liveViews == nil {
			src.liveViews = map[string]recent.View{}
		}
		src.liveViews[region] = v
	}
	return v
}

// liveKey names a live series.
type liveKey struct {
	region string
	recent.Key
}

// liveTable adds up the series of one live selector.
type liveTable struct {
	*table
	grid   *grid
	whole  int64 // the last tick that a graph shows
	series map[liveKey][]cell

	mostTaken int64 // see takeForRegion
}

func (src *source) readLive(ctx context.Context, s *selector, hints *storage.SelectHints) (all []promql.Series, _ error) {
	g, err := gridOf(s, hints, live.Tick.Milliseconds())
	if err != nil {
		return nil, err
	}
	g.keepAfter(src.now.Add(-2 * live.Kept))
	src.note(&src.infos, Provisional)
	if len(g.times) == 0 {
		src.note(&src.warnings, fmt.Sprintf("live counts are kept for %.0f minutes", live.Kept.Minutes()))
		return nil, nil
	}
	m, regions := s.metrics[0], src.liveRegions(s)
	t := liveTable{&table{source: src, s: s, m: m, slots: len(g.slots), bounds: s.boundGroups(m)}, g, src.lastWhole(regions), map[liveKey][]cell{}, 0}
	for i, name := range regions {
		if err = t.addRegion(ctx, name, src.liveView(name)); err == nil && (s.keeps(labelRegion) || i == len(regions)-1) {
			all, err = t.flush(all)
		}
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(all, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	return all, src.chargeLabels(all)
}

// flush moves the table's series, which are of one region or none, to the end of all. They mostly come in the order of their labels, which is far quicker to sort.
func (t *liveTable) flush(all []promql.Series) ([]promql.Series, error) {
	if err := t.Take(t.grid.bytes(len(t.series) * max(len(t.bounds), 1))); err != nil {
		return nil, err
	}
	defer clear(t.series)
	keys := slices.AppendSeq(make([]liveKey, 0, len(t.series)), maps.Keys(t.series))
	slices.SortFunc(keys, func(a, b liveKey) int { return strings.Compare(a.Service, b.Service) })
	b := labels.NewBuilder(labels.EmptyLabels())
	for _, key := range keys {
		series, err := t.output(t.s.liveLabels(b, t.m, key), t.grid, t.series[key])
		if err != nil {
			return nil, err
		}
		all = append(all, series...)
	}
	return all, nil
}

// keepAfter removes the times before one.
func (g *grid) keepAfter(t time.Time) {
	i, _ := slices.BinarySearch(g.times, t.UnixMilli())
	if g.times, g.slot = g.times[i:], g.slot[i:]; len(g.times) > 0 {
		first := g.slot[0]
		g.slots = g.slots[first:]
		for i := range g.slot {
			g.slot[i] -= first
		}
	}
}

// lastWhole returns the last tick that is whole in every region that is on time. A graph ends there, or a sum would dip while one report is on its way.
func (src *source) lastWhole(regions []string) int64 {
	whole := int64(math.MaxInt64)
	for _, name := range regions {
		if v := src.liveView(name); src.graph && v.Heading(v.Due) != nil && v.Due >= live.TickOf(src.now.UnixNano())-2 {
			whole = min(whole, v.Due-1)
		}
	}
	return whole
}

// liveStretch is the ticks that make up one slot's value.
type liveStretch struct {
	slot     int
	from, to int64
	scale    float64
	known    bool // if it has no requests, there were none
}

// byDelivery reports whether the selector asks about a region's present.
func (t *liveTable) byDelivery(v recent.View) bool {
	if t.instant.IsZero() || t.s.matrix || t.s.inSubquery || t.s.node.Timestamp != nil {
		return false
	}
	age := t.now.Sub(time.UnixMilli(t.grid.times[0]))
	return age < surelyPresent || age < present && t.tick(0) >= v.Due
}

func (t *liveTable) tick(slot int) int64 { return live.TickOf(t.grid.slots[slot].UnixNano()) - 1 }

// liveCover says which ticks of a region can be read. By their ends, a tick's requests are in its own report and in the next.
type liveCover struct {
	recent.View
	follows int64 // 0 by delivery, and else 1
}

func (c liveCover) has(tick int64) bool {
	return c.Heading(tick) != nil && c.Heading(tick+c.follows) != nil
}

func (c liveCover) complete(tick int64) bool {
	return c.has(tick) && c.Heading(tick).Complete() && c.Heading(tick+c.follows).Complete()
}

// ends returns the last tick of each slot that is not in the future.
func (t *liveTable) ends(c liveCover) (ends []int64) {
	due := cmp.Or(c.Due, live.TickOf(t.now.UnixNano())-2)
	if c.follows == 0 {
		return []int64{due - live.Ticks(max(t.s.offset, 0))}
	}
	for slot := 0; slot < t.slots && t.tick(slot) < due && t.tick(slot) <= t.whole; slot++ {
		ends = append(ends, t.tick(slot))
	}
	return ends
}

// stretch returns the one that ends with a tick. It reports false if that has no value.
// After a cut, a rule goes on with what its range still has, so that an alert does not end because its region fell silent.
func (t *liveTable) stretch(c liveCover, slot int, end int64) (liveStretch, bool) {
	ticks := t.s.ticks()
	st := liveStretch{slot, max(end-ticks+1, c.First()), end, 1, c.complete(end)}
	if t.s.mode == total {
		st.from = c.First()
		return st, c.has(end)
	}
	if c.First() == 0 {
		return st, false
	}
	had := 0
	st.known = st.known && (t.s.mode == rate || end-ticks+1 >= c.First())
	for tick := st.from; tick <= end; tick++ {
		st.known = st.known && c.complete(tick)
		had += int(bit(c.has(tick)))
	}
	if st.scale = float64(t.s.over) / float64(ticks*int64(live.Tick)); t.s.mode == rate {
		st.scale = 1 / (float64(had) * live.Tick.Seconds())
	}
	return st, had > 0 && (!t.graph || c.has(end))
}

func (t *liveTable) addRegion(ctx context.Context, name string, v recent.View) error {
	c := liveCover{v, int64(bit(!t.byDelivery(v)))}
	ends := t.ends(c)
	if !t.m.counts() {
		t.addComplete(name, c, ends)
		return nil
	}
	if len(ends) == 0 {
		return nil
	}
	marks := v.Marks(name, ends[0]-t.s.ticks()+1, ends[len(ends)-1]+c.follows)
	if t.m.measure == calls {
		marks = slices.DeleteFunc(marks, func(m mark.Mark) bool { return m.Reason.Code == mark.LiveCoarsened })
	}
	t.note(&t.warnings, api.Warnings(query.Coverage{Incomplete: marks})...)
	var list []liveStretch
	for slot, end := range ends {
		if st, ok := t.stretch(c, slot, end); ok {
			list = append(list, st)
		}
	}
	if len(list) == 0 {
		return nil
	}
	q := t.s.liveQuery()
	q.From, q.To, q.ByDelivery, q.Earlier = list[0].from, list[len(list)-1].to, c.follows == 0, t.s.mode == total
	if q.Earlier {
		q.From = list[0].to
	}
	q.Idle, q.Durations, q.Take = !t.s.positive, t.m.measure != calls, t.takeForRegion()
	for tick := q.From; tick <= q.To && t.s.mode == rate; tick++ {
		if !c.has(tick) { // its seconds are not counted either
			q.Without = append(q.Without, tick)
		}
	}
	if q.Together = len(list) == 1; q.Together {
		list[0].from, list[0].to = q.From, q.From
	}
	series, err := v.Series(ctx, q)
	if err != nil {
		return err
	}
	if !t.s.keeps(labelRegion) {
		name = ""
	}
	for key, points := range series {
		if err := t.addSeries(liveKey{name, key}, list, q.From, points); err != nil {
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}

// takeForRegion charges for the points of one region. They are freed before the next is read, so only the most that any has taken counts.
func (t *liveTable) takeForRegion() func(int64) error {
	var taken int64
	return func(bytes int64) error {
		taken += bytes
		more := max(taken-t.mostTaken, 0)
		t.mostTaken += more
		return t.Take(more)
	}
}

func (s *selector) liveQuery() recent.Query {
	q := recent.Query{Service: s.matchers.test(collector.service), ByService: s.keeps(collector.service), ByStatus: s.keeps(labelStatus)}
	for status, label := range live.StatusLabels {
		q.Status[status] = s.matchers.allow(labelStatus, label)
	}
	return q
}

// addSeries slides over a series' points, of which the first is that of some tick.
func (t *liveTable) addSeries(key liveKey, list []liveStretch, first int64, points []recent.Point) error {
	const cellBytes = 48
	cells, grown := t.series[key], 0
	if cells == nil {
		cells = make([]cell, t.slots)
		t.series[key], grown = cells, seriesBytes+cellBytes*t.slots
	}
	add := func(tick, sign int64) {
		if p := &points[tick-first]; p.Count > 0 {
			t.sum.addLive(p, sign)
		}
	}
	t.sum.reset()
	oldest, next := first, first
	for _, st := range list {
		for ; next <= st.to; next++ {
			add(next, 1)
		}
		for ; oldest < st.from; oldest++ {
			add(oldest, -1)
		}
		if t.sum.count > 0 || st.known {
			grown += cells[st.slot].add(t.m, &t.sum, st.scale)
		}
	}
	return t.Take(int64(grown))
}

func (r *running) addLive(p *recent.Point, sign int64) {
	r.count += sign * int64(p.Count)
	for bucket, n := range p.All {
		i := int(liveIndex[bucket])
		r.buckets[i] += sign * int64(n)
		r.lo, r.hi = min(r.lo, i), max(r.hi, i+1)
	}
	r.add(new(sums.Value), 1) // which narrows lo and hi
}

// addComplete adds a region's gauge. A region that has sent nothing has 0, so that a rule can tell.
func (t *liveTable) addComplete(name string, c liveCover, ends []int64) {
	cells := make([]cell, t.slots)
	for slot, end := range ends {
		if c.follows == 0 || end >= live.TickOf(t.now.Add(-live.Kept).UnixNano()) {
			cells[slot] = cell{exists: true, value: bit(c.complete(end))}
		}
	}
	t.series[liveKey{region: name}] = cells
}

// liveLabels returns b, with only the labels of a series.
func (s *selector) liveLabels(b *labels.Builder, m *metric, key liveKey) *labels.Builder {
	b.Reset(labels.EmptyLabels())
	b.Set(labelRegion, key.region).Set(collector.service, key.Service)
	if s.mode == total && s.quantile == nil {
		b.Set(labelName, m.name)
	}
	if m.counts() && s.keeps(labelStatus) {
		b.Set(labelStatus, statusLabel(key.Status))
	}
	return b
}

// findLive adds the series of a live metric that a region has now, if the lookup's range reaches them.
func (f *finder) findLive(ctx context.Context, s *selector, m *metric, region string) error {
	if f.to.Before(f.now.Add(-live.Kept)) || f.from.After(f.now.Add(time.Minute)) {
		return nil
	}
	b := labels.NewBuilder(labels.EmptyLabels())
	if !m.counts() {
		return f.add(s, s.liveLabels(b, m, liveKey{region: region}))
	}
	bounds := []bound{{}}
	if m.measure == classic && s.keeps(labelBound) {
		bounds = s.bounds(m)
	}
	v, q := f.liveView(region), s.liveQuery()
	q.From, q.To, q.ByDelivery, q.Idle, q.Take = v.Due, v.Due, true, true, f.Take
	series, err := v.Series(ctx, q)
	for key := range series {
		s.liveLabels(b, m, liveKey{region, key})
		for _, le := range bounds {
			if err := f.add(s, b.Set(labelBound, le.label)); err != nil || f.full() {
				return err
			}
		}
	}
	return err
}
