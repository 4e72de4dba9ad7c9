// Package ring keeps the requests that a node acknowledged, as they came, in a
// bounded ring of files on its own disk. Each file has two indexes. By one, Find returns the spans
// of a trace. By the other, Scan finds the spans that match a query.
//
// The ring is not replicated, and it leaves requests out rather than make an acknowledgement wait for the disk.
// Every answer therefore names the times for which requests may be missing. An index only says which requests
// to read: what is returned is always decided by the request itself, without the keys that are dropped now.
//
// A crash loses the requests that wait in memory, and a power cut also those that the disk had not written.
// The next run indexes the open file again. Only the index of traces is synced, as to rebuild it would slow
// a recovery. A file whose index of terms is missing or damaged is read whole.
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
	// A full ring has at least leastFiles, of which one is deleted at a time. maxFileBytes bounds the open file's indexes, which are in memory.
	leastFiles, maxFileBytes = 64, 128 << 20
	// maxFiles bounds the memory of the sealed files, at 5 kB each. They hold 2 TiB.
	maxFiles = 1 << 14

	// Requests wait in memory until there are flushBytes of them, or for flushAfter.
	flushBytes = 1 << 20
	flushAfter = 200 * time.Millisecond
	// maxQueued is how far the disk may fall behind, besides one request.
	maxQueued = 32 << 20
	maxGaps   = 8
	// An overloaded region still keeps some requests, and a file for each would push all earlier ones out. So gaps start
	// a file at most every breakEvery. That is less than the distance within which note joins gaps, so none is lost.
	breakEvery = exact.Lag / 2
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
	Bytes    int64    // the most that its files take, besides what Spare allows
	KeepFree int64    // it shrinks, down to nothing, to leave this much of the disk free
	DropKeys []string // are removed from what it finds, even if they were not when that came
	// FileBytes, if set, lowers the size of a file, and with it the memory that the open one's indexes take.
	FileBytes int64
	// Spare, if set, returns how many more bytes of the node's disk budget nothing else needs now.
	// The ring borrows them while a quarter of the disk stays free, and gives them back within a second.
	Spare func() int64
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

	mu    sync.Mutex // never held while the disk is used
	queue queue
	since int64 // nothing that came earlier is kept
	gaps  []exact.Gap
	// missed is set from when Add leaves a request out until one starts a new file, by which a later run knows of the gap.
	missed   bool
	brokeOff int64 // when the last one did

	disk  sync.Mutex // guards the rest
	spare queue
	limit int64    // the most that the files may take now
	full  fullFile // the last one
	files []*file  // oldest first; only the last can be open
	next  uint64   // the number of the next file
}

// queue is the requests that are not yet written.
type queue struct {
	records  []byte
	keys     []uint64
	terms    []record.Term
	requests []queued
}

// queued is where a request ends in its queue.
type queued struct {
	record, keys, terms int
	arrival             int64
	summary             summary
	afterGap            bool // it starts a new file, as some before it were left out
}

var compressed = sync.Pool{New: func() any { return new([]byte) }}

// New returns a ring that takes requests at once, and writes them once it is Run.
func New(fs vfs.FS, cfg Config) *Ring {
	return &Ring{
		cfg: cfg, fs: fs, parser: record.NewParser(cfg.DropKeys), since: time.Now().UnixNano(),
		wake: make(chan struct{}, 1), loaded: make(chan struct{}),
	}
}

// Add queues a copy of a request. It never waits for the disk.
func (r *Ring) Add(req intake.Request, b *record.Batch) {
	if b.IsSlim() {
		r.mu.Lock()
		defer r.mu.Unlock()
		now := time.Now().UnixNano()
		r.skip(1, now, now, "its region was overloaded")
		r.missed = true
		return
	}
	encoding, body := byte(req.Encoding), req.Body
	if req.Encoding == intake.Identity {
		buf := compressed.Get().(*[]byte)
		defer compressed.Put(buf)
		*buf = codec.AppendS2((*buf)[:0], body)
		encoding, body = encodingS2, *buf
	}
	contents := b.Contents()
	r.mu.Lock()
	defer r.mu.Unlock()
	q, now := &r.queue, time.Now().UnixNano()
	before := len(q.records)
	if before+entryBytes*len(q.keys)+termBytes*len(q.terms) > maxQueued {
		r.skip(1, now, now, "its disk was too slow")
		r.missed = true
		return
	}
	q.records = appendRecord(q.records, encoding, now, body)
	q.keys = appendKeys(q.keys, b)
	q.terms = append(q.terms, contents.Terms...)
	afterGap := r.missed && time.Duration(now-r.brokeOff).Abs() >= breakEvery
	if afterGap {
		r.missed, r.brokeOff = false, now
	}
	q.requests = append(q.requests, queued{len(q.records), len(q.keys), len(q.terms), now, summarize(contents, now), afterGap})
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
	if n := len(r.gaps); n == maxGaps || n > 0 && from-r.gaps[n-1].To < int64(exact.Lag) {
		last := &r.gaps[n-1]
		last.From = min(last.From, from)
		last.To = max(last.To, to)
		last.Why = why
		return
	}
	r.gaps = append(r.gaps, exact.Gap{From: from, To: to, Why: why})
}

// Reach returns the time, in Unix nanoseconds, since which requests are kept, and
// the gaps after it.
func (r *Ring) Reach() (since int64, gaps []exact.Gap) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.gaps = slices.DeleteFunc(r.gaps, func(l exact.Gap) bool { return l.To < r.since })
	return r.since, slices.Clone(r.gaps)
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
