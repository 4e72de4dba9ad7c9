package edge

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"

	"tracefold/internal/leader"
	"tracefold/internal/record"
	"tracefold/internal/spool"
)

var (
	errNoCuts     = errors.New("this node is out of touch with its region")
	errDiskFull   = errors.New("this node's disk is full")
	errDiskBudget = errors.New("this node has used up its disk budget")
)

// admission is the state of a node's disk, as intake needs it.
type admission struct {
	full, overBudget atomic.Bool
	// trickle lets one request a second through a used-up budget. That keeps the
	// duplicate horizon running, without which fingerprints would never be freed.
	trickle atomic.Bool
}

// Ready says why the node cannot take data, for a cause that other nodes may not have.
func (e *Edge) Ready(context.Context) error {
	if heard := e.view.Current().Heard; heard.IsZero() || time.Since(heard) > leader.Silence {
		return errNoCuts
	}
	return nil
}

// Admit says why a request must be refused for now, or returns nil.
func (e *Edge) Admit() error {
	if err := e.Ready(context.Background()); err != nil {
		return err // not the region's push-back: to senders this node is down
	}
	var err error
	switch a, why := &e.admission, e.view.Current().Last().Pushback; {
	case why != "":
		err = errors.New(why)
	case a.full.Load():
		err = errDiskFull
	case a.overBudget.Load() && !a.trickle.Swap(false):
		err = errDiskBudget
	}
	if err != nil {
		e.Refused()
	}
	return err
}

// Refused counts a request that was pushed back, which marks the window.
func (e *Edge) Refused() { e.refused.Add(1) }

// Append returns nil once the batch is durable. Any error is worth a retry.
func (e *Edge) Append(ctx context.Context, b *record.Batch) error {
	defer prometheus.NewTimer(appendSeconds).ObserveDuration()
	return e.segments.Append(ctx, func(dst []byte, fresh bool) []byte { return e.encoder.Append(dst, b, fresh) })
}

func (e *Edge) diskUsed() int64 { return e.segments.Bytes() + e.env.Store.Bytes() }

func (e *Edge) watchDisk(ctx context.Context) {
	for tick := time.Tick(time.Second); ; {
		free, _, err := e.env.FS.Space()
		e.admission.full.Store(err == nil && free < e.budget.reserve)
		e.admission.overBudget.Store(e.diskUsed() > e.budget.data)
		e.admission.trickle.Store(true)
		e.publishMetrics()
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

// spoolLimit is the bound on one copy of the region's spool.
func (e *Edge) spoolLimit() int64 {
	if limit := e.env.Config.SpoolBytes; limit > 0 {
		return int64(limit)
	}
	const copies = 3
	return e.budget.spool * int64(max(e.env.Cluster.Size(), copies)) / copies
}

// spoolRoom returns what is left of the spool once the data that is acknowledged
// but not yet sealed has joined it, and the size of one window's model. Both go
// by the largest model in the spool.
func (e *Edge) spoolRoom() (room, perWindow int64) {
	used, windows := e.spool.Usage()
	for _, item := range e.spool.Oldest(windows) {
		perWindow = max(perWindow, item.ModelBytes+spool.EntryCost)
	}
	// The windows that are open or being committed, and the one that push-back may reach into.
	open := int64((e.schedule.Grace+e.schedule.Window-1)/e.schedule.Window) + 1
	return e.spoolLimit() - used - open*perWindow, perWindow
}

// spoolFull says why the spool has no room, or returns "". A lone window is on
// its way to the center, and leaves room however small the bound.
func (e *Edge) spoolFull() string {
	used, windows := e.spool.Usage()
	if room, _ := e.spoolRoom(); room > 0 || windows <= 1 && used < e.spoolLimit() {
		return ""
	}
	return fmt.Sprintf("the spool is full (its bound is %s), as the center has not taken the models", humanize.IBytes(uint64(e.spoolLimit())))
}
