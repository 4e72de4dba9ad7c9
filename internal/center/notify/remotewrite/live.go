package remotewrite

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/recent"
	"tracefold/internal/link/live"
	"tracefold/internal/node/config"
	"tracefold/internal/span/hist"
)

// The live counts are provisional and of use only at once, so their counters are only in memory. After a
// failure, or on another node, they begin again from zero at the present tick, and the ticks between have no samples.

const (
	livePause = 100 * time.Millisecond
	// liveBacklog is how far behind the live counts may be sent, and so how long one tick is tried.
	liveBacklog = live.MendWithin + 3*live.Tick
)

// liveSchema returns the series that an edge serves too, or nil if none are wanted.
func liveSchema(cfg config.RemoteWrite) *schema {
	s := &schema{
		family: family{calls: live.RequestsName, service: "service_name", unit: time.Second},
		labels: []string{"service_name", labelStatus}, external: cfg.ExternalLabels, most: 2 * live.MaxServices,
	}
	switch cfg.Live {
	case config.LiveNone:
		return nil
	case config.LiveDurations:
		s.durations, s.buckets = live.DurationsName, liveBounds()
	}
	return s
}

// liveBounds returns the powers of two from 4 ms to 32 s, at which the live counts are exact.
func liveBounds() (all []time.Duration) {
	for bound := time.Second >> 8; bound <= 32*time.Second; bound *= 2 {
		all = append(all, bound)
	}
	return all
}

// liveRegion is how far a region's live counts have been sent.
type liveRegion struct {
	next   int64 // tick
	gap    bool
	begun  bool // a tick has been sent since the counters began from zero
	totals totals
}

// sendLive sends each tick as it comes, until ctx ends.
func (t *term) sendLive(ctx context.Context, s *schema) {
	regions := map[string]*liveRegion{}
	for clock.Sleep(ctx, livePause) {
		for _, name := range t.liveRegions() {
			if regions[name] == nil {
				regions[name] = new(liveRegion)
			}
			r := regions[name]
			v := t.live.View(name)
			// This node has no report of a region that was cut off before it started, or long ago. The receiver must hear that too.
			v.Due = cmp.Or(v.Due, live.TickOf(t.engine.Now().UnixNano())-2)
			d, complete, err := r.read(ctx, v, name, s)
			if d == nil && err == nil {
				continue
			}
			if err == nil {
				err = t.sendTick(ctx, s, r, d, complete)
			}
			if t.noteLive(err); err != nil {
				*r = liveRegion{}
			}
		}
	}
}

func (t *term) noteRegions(all []*ledger.Region) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.regions = nil
	for _, r := range all {
		t.regions = append(t.regions, r.Name)
	}
}

// liveRegions returns those that should report, whether or not they do.
func (t *term) liveRegions() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(append(t.live.Regions(), t.regions...))))
}

// read returns the region's next tick, or nil if that may still come.
func (r *liveRegion) read(ctx context.Context, v recent.View, name string, s *schema) (d *delivery, complete bool, err error) {
	if behind := v.Due - r.next; behind > live.Ticks(liveBacklog) || -behind > live.Ticks(liveBacklog) {
		*r = liveRegion{next: v.Due + 1, totals: totals{}} // the last sender may have sent the one that is due
	}
	heading := v.Heading(r.next)
	// A shipper that takes over sends the last ticks again. Once later ones are here, a missing one holds them up no longer.
	if heading == nil && v.Due-r.next <= live.Ticks(live.MendWithin) && v.Heading(r.next+2) == nil {
		return d, false, nil
	}
	d = &delivery{from: live.StartOf(r.next), window: ledger.Window{Region: name, End: live.StartOf(r.next + 1), State: ledger.Lost}, keys: make([]string, len(s.labels))}
	if heading == nil {
		return d, false, nil
	}
	d.window.State, complete = ledger.Applied, heading.Complete()
	series, err := v.Series(ctx, recent.Query{
		From: r.next, To: r.next, ByDelivery: true, ByService: true, ByStatus: true, Status: [live.Statuses]bool{true, true, true},
		Durations: s.durations != "", Take: func(int64) error { return nil }, // a tick's size has its own limit
	})
	for key, points := range series {
		var p query.Point
		p.Count = points[0].Count
		for bucket, n := range points[0].All {
			p.Durations = append(p.Durations, hist.Bucket{Index: hist.Index(live.Value(bucket)), Count: n})
		}
		d.series = append(d.series, &query.Series{Labels: query.Labels{Service: key.Service, Status: key.Status}, Points: []query.Point{p}})
	}
	return d, complete, err
}

func (t *term) sendTick(ctx context.Context, s *schema, r *liveRegion, d *delivery, complete bool) error {
	ctx, cancel := context.WithTimeout(ctx, liveBacklog)
	defer cancel()
	gap := d.window.State != ledger.Applied
	// The first tick follows some that nobody has sent. A range that has those reads low, and only this gauge can say so.
	complete = complete && r.begun
	gauge := func(yield func(prompb.TimeSeries) bool) {
		yield(s.common(d.window.Region).sample(live.CompleteName, d.window.End, bit(complete && !d.folded)))
	}
	err := t.deliver(ctx, s, r.totals, d, gauge, gap, r.gap, t.noteLive)
	r.next, r.gap, r.begun = r.next+1, gap, true
	return err
}

// noteLive keeps the outcome of the last try for the receiver's health.
func (t *term) noteLive(failure error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.liveFailure = failure
}
