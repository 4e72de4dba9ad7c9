// Package remotewrite sends the center's span metrics and live counts to Prometheus, Mimir or the like, by version 1 of remote write.
// docs/reference/alerting.md says what a receiver gets, and journal/remote-write.md why.
//
// A receiver takes a series' samples only in order, and never changes one. So the counters here count by delivery:
// the sample at a window's end has all that the region's models had brought by then, late spans included.
//
// # Invariants
//
//   - A region's totals and its place among the windows are stored together, after the receiver has answered.
//   - What is sent for a window follows from those and from the ledger alone. So a node that takes over, or one that
//     was paused, can only repeat samples that the receiver already has.
//   - Nothing is queued. Only one region's totals are in memory, and the ledger holds the backlog.
package remotewrite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/notify"
	"tracefold/internal/center/query"
	"tracefold/internal/center/recent"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

const (
	// idlePause is the time between looks for a new window, and failedPause that after a failure.
	idlePause, failedPause = 500 * time.Millisecond, 5 * time.Second
	// stepTime is how long one window is tried before it is read anew, and the other regions get a turn.
	stepTime = 5 * time.Minute
	// refusalShown is how long a refusal stays in the receiver's health.
	refusalShown = time.Hour
)

// Sender is one node's sender. Only the one that holds the role sends.
type Sender struct {
	cfg      config.RemoteWrite
	schema   *schema
	receiver *receiver
	engine   *query.Engine
	live     *recent.Store
	cluster  *coord.Cluster
	files    *store.Store
	// started decides where a region begins that was never sent: at the first window that was applied after it.
	started time.Time
}

// New returns a sender to the receiver of cfg, which must have a URL.
func New(cfg config.RemoteWrite, engine *query.Engine, live *recent.Store, cluster *coord.Cluster, files *store.Store) (*Sender, error) {
	r, err := newReceiver(cfg)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", notify.RemoteWrite, err)
	}
	return &Sender{cfg, newSchema(cfg), r, engine, live, cluster, files, engine.Now()}, nil
}

// Run sends whenever this node holds the role, until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	s.cluster.Lead(ctx, notify.RemoteWrite, func(ctx context.Context, fence coord.Cond) {
		t := &term{Sender: s, fence: fence, health: notify.NewReporter(s.cluster, fence, s.engine.Now, notify.RemoteWrite, s.cfg.URL)}
		defer t.health.Close()
		if schema := liveSchema(s.cfg); schema != nil {
			var sending sync.WaitGroup
			ctx, stop := context.WithCancel(ctx)
			sending.Go(func() { t.sendLive(ctx, schema) })
			defer func() { stop(); sending.Wait() }()
		}
		for pause := time.Duration(0); clock.Sleep(ctx, pause); {
			sent, err := t.round(ctx)
			t.report(ctx, err)
			switch t.answers = err == nil; {
			case errors.Is(err, errDeposed):
				return
			case sent:
				pause = 0
			case err != nil:
				pause = failedPause
			default:
				pause = idlePause
			}
		}
	})
}

// term is one node's time in the role.
type term struct {
	*Sender
	fence  coord.Cond
	health *notify.Reporter

	answers       bool // the last round went well
	sentUntil     map[string]time.Time
	unknownLabels []string

	mu          sync.Mutex // for what the sender of the live counts sets too
	refusal     string
	refusedAt   time.Time
	liveFailure error
	regions     []string // all that the ledger knows of
}

func (t *term) noteRefusal(reason string, at time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.refusal, t.refusedAt = reason, at
}

// report records the outcome of a try to send windows, and all else that the receiver's health has.
func (t *term) report(ctx context.Context, failure error) {
	t.mu.Lock()
	if t.engine.Now().Sub(t.refusedAt) > refusalShown {
		t.refusal, t.refusedAt = "", time.Time{}
	}
	failure, refusal, refusedAt := cmp.Or(failure, t.liveFailure), t.refusal, t.refusedAt
	t.mu.Unlock()
	t.health.Report(ctx, failure, func(h *notify.Health) {
		h.SentUntil, h.Refusal, h.RefusedAt, h.UnknownLabels = maps.Clone(t.sentUntil), refusal, refusedAt, t.unknownLabels
	})
}

// round takes one step in each region that has windows to send, so that one region's backlog holds up no other.
func (t *term) round(ctx context.Context) (sent bool, err error) {
	places, err := t.places(ctx)
	if err != nil {
		return false, err
	}
	t.sentUntil = map[string]time.Time{}
	for _, p := range places {
		t.sentUntil[p.region] = p.Until
	}
	due := slices.DeleteFunc(places, func(p *place) bool { return !p.Until.Before(p.delivered) })
	if len(due) == 0 && t.answers {
		return false, nil
	}
	// A request without samples shows whether the receiver works at all. After it, a refusal is about the samples.
	if err := t.receiver.describe(ctx, t.schema.metadata()); err != nil {
		return false, err
	}
	for _, p := range due {
		if failure := t.step(ctx, p); failure != nil {
			err = fmt.Errorf("%s: %w", p.region, failure)
		} else {
			sent, t.sentUntil[p.region] = true, p.Until
		}
	}
	return sent, err
}

// step sends a region's next window, and moves its place past that.
func (t *term) step(role context.Context, p *place) error {
	ctx, cancel := context.WithTimeout(role, stepTime)
	defer cancel()
	totals, leftOut, err := t.load(ctx, p)
	if err != nil {
		return err
	}
	d, err := query.Read(ctx, t.engine, func(ctx context.Context, snapshot *query.Snapshot) (*delivery, error) {
		return t.schema.read(ctx, snapshot, p, leftOut)
	})
	if err != nil {
		return err
	}
	t.unknownLabels = d.unknownLabels
	gap := d.isGap(p.Gap)
	if err := t.deliver(ctx, t.schema, totals, d, t.schema.gauges(d), gap, p.Gap, func(err error) { t.report(role, err) }); err != nil {
		return err
	}
	p.Until, p.Gap = d.window.End, gap
	return t.save(ctx, p, totals, d.leftOut)
}

// deliver adds a delivery to some totals, and sends them with its gauges.
func (t *term) deliver(ctx context.Context, s *schema, all totals, d *delivery, gauges samples, gap, afterGap bool, retrying func(error)) error {
	d.folded = !all.add(s, d)
	// If this window was tried before, the receiver has these already, and turns them down for being out of order.
	if _, err := t.receiver.send(ctx, all.openings(s, d, gap, afterGap), retrying); err != nil {
		return err
	}
	for _, samples := range []samples{all.samples(s, d, gap), gauges} {
		refusal, err := t.receiver.send(ctx, samples, retrying)
		if err != nil {
			return err
		}
		if refusal != nil {
			t.noteRefusal(t.health.Reason(refusal), t.engine.Now())
		}
	}
	all.settle(d, gap)
	return nil
}
