// Package ring keeps the requests that a node acknowledged, as they came, in a
// bounded ring of files on its own disk, and finds the spans of a trace in them.
//
// The ring is a convenience: it is not replicated, and it drops requests rather than wait for the disk.
// It remembers when it did. Only indexes are synced, as to rebuild them would slow a recovery.
package ring

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/intake"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/record"
)

const (
	// MaxBytes is the largest ring, which keeps its open file's index small.
	MaxBytes = 16 << 30
	// files is how many a full ring has. One is deleted at a time.
	files = 64

	// Requests wait in memory until there are flushBytes of them, or for flushAfter.
	flushBytes = 1 << 20
	flushAfter = 200 * time.Millisecond
	// maxQueued is how far the disk may fall behind, besides one request.
	maxQueued = 32 << 20
	maxLapses = 8
)

var (
	skippedRequests = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tracefold_ring_skipped_requests_total", Help: "Requests that were acknowledged, but not kept for recall."})
	ringBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tracefold_ring_bytes", Help: "Size of the requests kept for recall."})
	ringReach = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tracefold_ring_reach_seconds", Help: "How far back this node can recall a trace."})
)

// Config sets up a Ring.
type Config struct {
	Bytes    int64    // the most that its files take
	KeepFree int64    // it shrinks, down to nothing, to leave this much of the disk free
	DropKeys []string // are removed from what it finds, even if they were not when that came
	// Promised, if set, returns how many bytes others are about to write. The ring leaves those free too.
	Promised func() int64
}

// Ring is safe for concurrent use.
type Ring struct {
	cfg    Config
	fs     vfs.FS
	parser *record.Parser
	wake   chan struct{} // the queue has its first request, or is full
	loaded chan struct{}
	size   atomic.Int64 // of the files

	mu     sync.Mutex // never held while the disk is used
	queue  queue
	since  int64 // nothing that came earlier is kept
	lapses []exact.Lapse

	disk  sync.Mutex // guards the rest
	spare queue
	files []*file // oldest first; only the last can be open
	next  uint64  // the number of the next file
}

// queue is the requests that are not yet written.
type queue struct {
	records    []byte
	keys       []uint64
	requests   []queued
	overflowed bool // later requests were left out
}

// queued is where a request ends in its queue.
type queued struct {
	record, keys int
	arrival      int64
}

var compressed = sync.Pool{New: func() any { return new([]byte) }}

// New returns a ring that takes requests at once, and writes them once it is Run.
func New(fs vfs.FS, cfg Config) *Ring {
	cfg.Bytes = min(cfg.Bytes, MaxBytes)
	return &Ring{
		cfg: cfg, fs: fs, parser: record.NewParser(cfg.DropKeys), since: time.Now().UnixNano(),
		wake: make(chan struct{}, 1), loaded: make(chan struct{}),
	}
}

// Add queues a copy of a request. It never waits for the disk.
func (r *Ring) Add(req intake.Request, b *record.Batch) {
	encoding, body := byte(req.Encoding), req.Body
	if req.Encoding == intake.Identity {
		buf := compressed.Get().(*[]byte)
		defer compressed.Put(buf)
		*buf = codec.AppendS2((*buf)[:0], body)
		encoding, body = encodingS2, *buf
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	q, now := &r.queue, time.Now().UnixNano()
	before := len(q.records)
	if before+8*len(q.keys) > maxQueued {
		r.skip(1, now, now, "its disk was too slow")
		q.overflowed = true
		return
	}
	q.records = appendRecord(q.records, encoding, now, body)
	q.keys = appendKeys(q.keys, b)
	q.requests = append(q.requests, queued{len(q.records), len(q.keys), now})
	if before == 0 || len(q.records) >= flushBytes {
		select {
		case r.wake <- struct{}{}:
		default:
		}
	}
}

// skip notes that some requests are not kept. The caller holds mu.
func (r *Ring) skip(requests int, from, to int64, why string) {
	skippedRequests.Add(float64(requests))
	r.note(from, to, "did not keep some requests, as "+why)
}

func (r *Ring) note(from, to int64, why string) {
	if n := len(r.lapses); n == maxLapses || n > 0 && from-r.lapses[n-1].To < int64(exact.Lag) {
		last := &r.lapses[n-1]
		last.From = min(last.From, from)
		last.To = max(last.To, to)
		last.Why = why
		return
	}
	r.lapses = append(r.lapses, exact.Lapse{From: from, To: to, Why: why})
}

// Reach returns the time, in Unix nanoseconds, since which requests are kept, and
// the lapses after it.
func (r *Ring) Reach() (since int64, lapses []exact.Lapse) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lapses = slices.DeleteFunc(r.lapses, func(l exact.Lapse) bool { return l.To < r.since })
	return r.since, slices.Clone(r.lapses)
}

// Size returns the bytes of the ring's files. Whoever needs the disk may count them as free.
func (r *Ring) Size() int64 { return r.size.Load() }

// Run reads what an earlier run left, and then writes until ctx ends.
func (r *Ring) Run(ctx context.Context) {
	r.load(ctx)
	close(r.loaded)
	defer r.close()
	for tick := time.Tick(time.Second); ; r.flush() {
		select {
		case <-r.wake:
			r.linger()
		case <-tick: // others may have filled the disk
		case <-ctx.Done():
			return
		}
	}
}

// linger waits for more requests, so that one write takes many.
func (r *Ring) linger() {
	r.mu.Lock()
	full := len(r.queue.records) >= flushBytes
	r.mu.Unlock()
	if !full {
		select {
		case <-r.wake:
		case <-time.After(flushAfter):
		}
	}
}

func (r *Ring) close() {
	r.flush()
	r.disk.Lock()
	defer r.disk.Unlock()
	r.breakOff()
	r.cfg.Bytes = -1 // so that a late Find writes nothing
}
