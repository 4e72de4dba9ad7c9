// Package runs remembers the instant queries that the center's nodes have answered, since a request
// does not say when its rule last ran. The nodes share them through etcd. Only a node that has just started waits for that.
package runs

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/base/lru"
	"tracefold/internal/center/ledger"
	"tracefold/internal/node/coord"
)

const (
	prefix = "runs/"
	// An expression's runs are kept for keptWindows, and at most keptRuns of them. All take at most keptBytes.
	keptWindows, keptRuns, keptBytes = 10, 256, 8 << 20
	// A node writes at most batchesPerWindow of batchRuns each, which stay for sharedWindows. So no client can fill etcd.
	batchesPerWindow, batchRuns, sharedWindows = 240, 256, 4
	// maxUnsent is how many runs may wait to be written. The oldest give way.
	maxUnsent = 32 * batchRuns
)

var format = codec.Format{Name: "list of runs", Magic: "TFRU", Version: 1, Oldest: 1}

// Run is an instant query: the time that it asked about, and the moment at which it was answered.
type Run struct {
	Asked time.Time
	ledger.Moment
}

// entry is a Run, with the hash of its expression.
type entry struct {
	expr uint64
	Run
}

// Log has the recent runs of each expression. It is safe for concurrent use.
type Log struct {
	window time.Duration
	added  chan struct{}
	loaded chan struct{} // closed once Share has the runs from before

	mu     sync.Mutex
	byExpr *lru.Cache[uint64, []Run]
	unsent []entry
}

// New returns a log for windows of some length. It has only this node's runs until it is shared.
func New(window time.Duration) *Log {
	return &Log{window: window, added: make(chan struct{}, 1), loaded: make(chan struct{}), byExpr: lru.New[uint64, []Run](keptBytes)}
}

// Of returns an expression's recent runs, in the order in which they were answered. They must not be changed.
func (l *Log) Of(text string, now time.Time) []Run {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.recent(xxh3.HashString(text), now)
}

func (l *Log) recent(expr uint64, now time.Time) []Run {
	all, _ := l.byExpr.Get(expr)
	for len(all) > keptRuns || len(all) > 0 && now.Sub(all[0].At) > keptWindows*l.window {
		all = all[1:]
	}
	return all
}

// Add notes a run that this node has answered, unless it was about the distant past.
func (l *Log) Add(text string, run Run) {
	if run.At.Sub(run.Asked) > keptWindows*l.window {
		return
	}
	e := entry{xxh3.HashString(text), run}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.insert(e)
	l.unsent = append(l.unsent[max(len(l.unsent)+1-maxUnsent, 0):], e)
	select {
	case l.added <- struct{}{}:
	default:
	}
}

func (l *Log) insert(e entry) {
	const entryBytes, runBytes = 200, 56
	all := l.recent(e.expr, e.At)
	if slices.ContainsFunc(all, func(r Run) bool { return r.At.Equal(e.At) && r.Asked.Equal(e.Asked) && r.Rev == e.Rev }) {
		return
	}
	i, _ := slices.BinarySearchFunc(all, e.At, func(r Run, t time.Time) int { return r.At.Compare(t) })
	l.byExpr.Add(e.expr, slices.Concat(all[:i], []Run{e.Run}, all[i:]), entryBytes+runBytes*len(all))
}

// Share gives the other nodes this one's runs, and takes in theirs, until ctx ends. It is called at most once.
func (l *Log) Share(ctx context.Context, kv coord.KV, node string) {
	ctx, stop := context.WithCancel(ctx)
	var sending sync.WaitGroup
	defer sending.Wait()
	defer stop()
	sending.Go(func() { l.send(ctx, kv, node) })
	loaded := sync.OnceFunc(func() { close(l.loaded) })
	kv.Watch(ctx, prefix, func(_ bool, changed []coord.Entry) {
		for _, batch := range changed {
			l.mu.Lock()
			for _, e := range decode(batch.Value) {
				l.insert(e)
			}
			l.mu.Unlock()
		}
		loaded()
	})
}

// Await returns once Share has taken in the runs from before it began.
func (l *Log) Await(ctx context.Context) error {
	select {
	case <-l.loaded:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (l *Log) send(ctx context.Context, kv coord.KV, node string) {
	var batch []entry
	for ctx.Err() == nil {
		if len(batch) == 0 {
			l.mu.Lock()
			n := min(len(l.unsent), batchRuns)
			batch, l.unsent = l.unsent[:n], l.unsent[n:]
			l.mu.Unlock()
		}
		if len(batch) == 0 {
			select {
			case <-l.added:
			case <-ctx.Done():
			}
			continue
		}
		at, value := batch[0].At, encode(batch)
		put := coord.Put(fmt.Sprintf("%s-%s-%x", key(at), node, xxh3.Hash(value)), value)
		if _, err := kv.Txn(ctx, nil, put, coord.DeleteRange(prefix, key(at.Add(-sharedWindows*l.window)))); err == nil {
			batch = nil
		}
		clock.Sleep(ctx, l.window/batchesPerWindow)
	}
}

func key(at time.Time) string { return fmt.Sprintf("%s%020d", prefix, at.UnixNano()) }

func encode(batch []entry) []byte {
	rows := make([][4]int64, len(batch))
	for i, e := range batch {
		rows[i] = [4]int64{int64(e.expr), e.At.UnixNano(), int64(e.At.Sub(e.Asked)), e.Rev}
	}
	return format.WrapJSON(rows)
}

// decode passes over a value that it cannot read. A rule whose last run is not known is still answered.
func decode(value []byte) (batch []entry) {
	var rows [][4]int64
	if format.UnwrapJSON(value, &rows) != nil {
		return nil
	}
	for _, row := range rows {
		at := time.Unix(0, row[1]).UTC()
		batch = append(batch, entry{uint64(row[0]), Run{at.Add(-time.Duration(row[2])), ledger.Moment{At: at, Rev: row[3]}}})
	}
	return batch
}
