// Package querytest makes a center that can be queried, in memory and in the
// test's own process.
package querytest

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
	"tracefold/internal/span"
)

// Center is a center of one node. It stops when the test ends.
type Center struct {
	Stop    func()         // ends it before the test does
	Restart func() *Center // ends it, and starts another with its files, its keys and its regions

	*query.Engine
	Ledger *ledger.Ledger
	Store  *store.Store

	t    testing.TB
	mu   sync.Mutex
	last map[string]spool.Entry // by region
	down map[string]time.Time
}

// New starts an empty center. The zero configuration keeps everything for good.
func New(t testing.TB, cfg ledger.Config) *Center {
	t.Helper()
	return OnDisk(t, vfs.NewMem(), cfg)
}

// Within returns the settings of a ledger with fixed limits.
func Within(limits ledger.Limits) ledger.Config {
	return ledger.Config{Limits: func(context.Context) (ledger.Limits, error) { return limits, nil }}
}

// OnDisk is New with the center's files on disk.
func OnDisk(t testing.TB, disk vfs.FS, cfg ledger.Config) *Center {
	t.Helper()
	return OnEtcd(t, disk, coord.NewMem(1), cfg)
}

// OnEtcd is OnDisk with the center's keys in etcd.
func OnEtcd(t testing.TB, disk vfs.FS, etcd *coord.Mem, cfg ledger.Config) *Center {
	t.Helper()
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	t.Cleanup(func() { stop(); running.Wait() })

	node := peer.New(peer.NewMem().Host("center"), nil)
	if err := node.Start(ctx, "center"); err != nil {
		t.Fatal(err)
	}
	cluster := etcd.Join(ctx, coord.Member{Name: "center"})
	c := &Center{t: t, last: map[string]spool.Entry{}, down: map[string]time.Time{}, Stop: func() { stop(); running.Wait() }}
	c.Restart = func() *Center {
		c.Stop()
		next := OnEtcd(t, disk, etcd, cfg)
		next.last = c.last
		return next
	}
	c.Store = store.New(disk, cluster, node)
	c.Ledger = ledger.New(cluster, c.Store, cfg)
	c.Engine = query.New(c.Ledger, c.Store, query.Limits{})
	running.Go(func() { _ = c.Store.Run(ctx) })
	running.Go(func() { c.Ledger.Run(ctx) })
	return c
}

// Deliver applies a region's next window. Windows skipped since its last one are
// delivered empty.
func (c *Center) Deliver(region string, w spool.Window) {
	c.t.Helper()
	c.deliver(region, w, false)
}

// Lose is Deliver for a window whose model the region has lost.
func (c *Center) Lose(region string, w spool.Window) {
	c.t.Helper()
	c.deliver(region, w, true)
}

// Down has a region seal nothing until a time, so that the windows before it get no model.
func (c *Center) Down(region string, until time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.down[region] = until
}

// Rebuild has a region begin a new chain with its next window, as after the loss of all its disks.
func (c *Center) Rebuild(region string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.last, region)
}

func (c *Center) deliver(region string, w spool.Window, lost bool) {
	c.t.Helper()
	m, err := model.Open(w.Model)
	if err != nil {
		c.t.Fatal(err)
	}
	length := m.Summary().Window
	if err := c.Ledger.Deliver(context.Background(), region, c.sentWindows(region, w, length, lost)); err != nil {
		c.t.Fatal(err)
	}
}

func (c *Center) sentWindows(region string, w spool.Window, length time.Duration, lost bool) (sentWindows []link.SentWindow) {
	c.mu.Lock()
	defer c.mu.Unlock()
	add := func(w spool.Window) {
		last, ok := c.last[region]
		if !ok {
			last.First = w.Start
		}
		e, err := spool.Describe(w, length, last.First, last.Hash())
		if err != nil {
			c.t.Fatal(err)
		}
		c.last[region] = e
		sentWindows = append(sentWindows, link.SentWindow{Entry: e, Model: w.Model, LinkBytes: e.ModelBytes})
	}
	if last, ok := c.last[region]; ok {
		empty := Fit(c.t, length)
		for start := clock.Later(last.End(), c.down[region]); start.Before(w.Start); start = start.Add(length) {
			add(spool.Window{Start: start, Model: empty})
		}
	}
	add(w)
	if lost {
		sentWindows[len(sentWindows)-1].Model = nil
	}
	return sentWindows
}

// Trace is a trace for Fit.
type Trace struct {
	ID    span.TraceID
	Spans []span.Span
}

// looksCut reports whether a trace has a caller's span, or one whose parent it lacks.
func (t Trace) looksCut() bool {
	ids := map[uint64]bool{0: true}
	for _, s := range t.Spans {
		ids[s.ID] = true
	}
	return slices.ContainsFunc(t.Spans, func(s span.Span) bool { return s.Op.Kind.Calls() || !ids[s.Parent] })
}

// Fit returns the model of some traces. It has no span index, so it holds all their keys itself, if any of them looks cut.
func Fit(t testing.TB, window time.Duration, traces ...Trace) []byte {
	t.Helper()
	cfg := model.Config{Window: window, CrossRegion: slices.ContainsFunc(traces, Trace.looksCut)}
	f := model.NewFitter(cfg)
	for _, trace := range traces {
		f.AddTrace(trace.ID, trace.Spans)
	}
	file, err := model.Finish(cfg, model.Budget{}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	return file
}
