package edge

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/cut"
	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/leader"
	"tracefold/internal/span/record"
)

var (
	errNoCuts      = errors.New("this node is out of touch with its region")
	errCannotStore = errors.New("this node cannot store data on two disks")
	errBehind      = intake.RegionWide(cut.Behind)
	errDiskFull    = errors.New("this node's disk is full")
	errDiskBudget  = errors.New("this node has used up its disk budget")
)

// admission is the state of a node's disk and quota, as intake needs it.
type admission struct {
	quota            quota
	backfill         backfill
	full, overBudget atomic.Bool
	probeFailed      atomic.Bool // and no append has completed since
}

// Ready says why the node cannot take data, for a cause that other nodes may not have.
func (e *Edge) Ready(context.Context) error {
	switch {
	case !e.inTouch():
		return errNoCuts
	case e.admission.probeFailed.Load():
		return errCannotStore
	}
	return nil
}

func (e *Edge) inTouch() bool {
	heard := e.view.Current().Heard
	return !heard.IsZero() && time.Since(heard) <= leader.Silence
}

// Admit says why a request must be refused for now, or returns nil.
func (e *Edge) Admit(t *intake.Ticket) error {
	if !e.inTouch() {
		return errNoCuts // not the region's push-back: to senders this node is down
	}
	var err error
	switch a, last := &e.admission, e.view.Current().Last(); {
	case last.Pushback != "":
		err = intake.RegionWide(last.Pushback)
	case a.full.Load():
		err = errDiskFull
	case a.overBudget.Load():
		err = errDiskBudget
	case !a.quota.admit(t, last.LimitOf(e.env.Config.Name)):
		err = errBehind
	}
	if err != nil {
		e.Refused()
	}
	return err
}

// Encode prepares a batch for Append.
func (e *Edge) Encode(b *record.Batch) error { return e.encoder.Encode(b) }

// Append returns nil once the batch is durable. Any error is worth a retry.
func (e *Edge) Append(ctx context.Context, t *intake.Ticket, b *record.Batch) error {
	defer prometheus.NewTimer(appendSeconds).ObserveDuration()
	if err := e.admission.backfill.admit(b, time.Unix(0, e.view.Current().Now()), e.schedule.Window, e.env.Cluster.Size()); err != nil {
		e.Refused()
		return err
	}
	service := b.Service()
	return e.store(ctx, b, func(size int) { e.admission.quota.settle(t, service, size) })
}

// store tells framed the batch's size, before it waits for the disks.
func (e *Edge) store(ctx context.Context, b *record.Batch, framed func(size int)) error {
	err := e.segments.Append(ctx, func(dst []byte, fresh bool) []byte {
		if b.Arrived = e.view.Current().Now(); e.witness.MayHaveSlept() {
			b.Arrived = 0
		}
		out := e.encoder.Append(dst, b, fresh)
		framed(len(out) - len(dst))
		return out
	})
	if err == nil {
		e.witness.Stored()
		e.admission.probeFailed.Store(false)
	}
	return err
}

// probe appends an empty batch whenever the node is idle, since only a completed append shows that the
// region could accept data. It goes on past the disk budget: that keeps the duplicate horizon
// running, without which fingerprints would never be freed.
func (e *Edge) probe(ctx context.Context) {
	const check = leader.ProbeEvery / 4
	for clock.Sleep(ctx, max(leader.ProbeEvery-e.witness.Idle(), check)) {
		if e.witness.Idle() < leader.ProbeEvery-check || !e.inTouch() || e.view.Current().Last().Pushback != "" || e.admission.full.Load() {
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, 2*cut.Lapse)
		if e.store(attempt, new(record.Batch), func(int) {}) != nil && e.witness.Idle() > cut.Lapse {
			e.admission.probeFailed.Store(true)
		}
		cancel()
	}
}

func (e *Edge) diskUsed() int64 { return e.segments.Bytes() + e.env.Store.Bytes() }

func (e *Edge) watchDisk(ctx context.Context) {
	for tick := time.Tick(time.Second); ; {
		free, _, err := e.env.FS.Space()
		e.admission.full.Store(err == nil && free < e.budget.reserve)
		e.admission.overBudget.Store(e.diskUsed() > e.budget.data)
		e.watchProgress()
		e.measureLoad()
		e.publishMetrics()
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}
