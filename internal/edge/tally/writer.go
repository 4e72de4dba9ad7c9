// Package tally is a region's side of the live counts. Each writer counts the requests that it acknowledges. The shipper
// adds up all writers' counts every 5 s and sends the sums to the center, and any edge serves them to a local Prometheus.
package tally

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tracefold/internal/base/background"
	"tracefold/internal/link/live"
	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

const (
	// writerKeeps is how long a writer has its reports, which is twice the usual interval of scrapes. They take writerBytes at most.
	writerKeeps, writerBytes = 2 * time.Minute, 16 << 20
	// judgedSpans is how many spans a second, for each core, are put to the model's rules. That takes about a twentieth of a core.
	judgedSpans = 20_000
)

var errNotCounted = errors.New("this writer has no live counts of that time")

// Writer counts what one node acknowledges. It is safe for concurrent use.
type Writer struct {
	now   func() int64
	judge *judge
	spare spareTable

	mu      sync.Mutex
	first   int64 // the first tick that has all that this node acknowledged in it, or 0 before it knows the time
	tick    int64 // that of open
	open    *live.Table
	refused bool     // in that tick
	closed  []closed // oldest first
}

// closed is a tick that has ended. Its report is made outside the writer's lock.
type closed struct {
	tick   int64
	report func() []byte
}

// spareTable keeps one table from tick to tick, as to allocate a new one takes as long as to fill it.
type spareTable struct{ atomic.Pointer[live.Table] }

func (s *spareTable) get() *live.Table {
	if t := s.Swap(nil); t != nil {
		return t
	}
	return new(live.Table)
}

func (s *spareTable) put(t *live.Table) {
	t.Reset()
	s.Store(t)
}

// NewWriter takes the region's time in Unix nanoseconds, which is 0 while that is not known, and the length of its windows.
func NewWriter(now func() int64, window time.Duration) *Writer {
	spans := judgedSpans * background.Cores()
	return &Writer{now: now, open: new(live.Table), judge: &judge{window: window, effort: rate.NewLimiter(rate.Limit(spans), 5*spans), requests: model.NewRequests()}}
}

// Prepare finds the requests in a batch that has just been encoded.
func (w *Writer) Prepare(b *record.Batch) { b.FindRequests(w.judge) }

// Add counts the requests of a prepared batch that is durable.
func (w *Writer) Add(b *record.Batch) {
	now := w.now()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.advance(live.TickOf(now))
	for name, requests := range b.Requests() {
		var s *live.Service
		for _, r := range requests {
			tick := live.TickOf(r.End)
			if r.End > now+int64(span.MaxEarly) || r.End < now-int64(span.MaxLate) { // a bad clock, as a shard has it
				tick = w.tick
			} else if tick < w.tick-live.Ticks(live.Kept) {
				continue
			}
			if s == nil {
				s = w.open.Service(name)
			}
			w.open.Add(s, tick, r.Status, live.BucketOf(r.Duration), 1)
		}
	}
}

// noteRefusal marks the present tick, whose zeros would otherwise pass for no traffic.
func (w *Writer) noteRefusal() {
	now := w.now()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.advance(live.TickOf(now))
	w.refused = true
}

// advance closes the open tick, if it is before some other.
func (w *Writer) advance(tick int64) {
	if tick <= w.tick {
		return
	}
	if w.first == 0 { // an earlier process may have taken spans in this tick
		w.first = tick + 1
	}
	if table, heading := w.open, (live.Heading{Tick: w.tick, Refused: w.refused}); w.tick > 0 {
		w.closed = append(w.closed, closed{w.tick, sync.OnceValue(func() []byte {
			defer w.spare.put(table)
			return table.Report(heading).EncodePlain()
		})})
	}
	w.tick, w.open, w.refused = tick, w.spare.get(), false
}

// tidy encodes the ticks that have ended, as that frees their tables, and forgets the oldest.
func (w *Writer) tidy() {
	now := w.now()
	w.mu.Lock()
	w.advance(live.TickOf(now))
	all := w.closed
	w.mu.Unlock()
	keep, bytes := len(all), 0
	for ; keep > 0 && all[keep-1].tick >= live.TickOf(now-int64(writerKeeps)); keep-- {
		if bytes += len(all[keep-1].report()); bytes > writerBytes {
			break
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if keep > 0 {
		w.first = max(w.first, all[keep-1].tick+1)
		w.closed = append([]closed(nil), w.closed[keep:]...)
	}
}

// report returns the encoded report of a tick. The caller's clock may be a little ahead, so it closes the tick if that is still open.
func (w *Writer) report(_ context.Context, tick int64) ([]byte, error) {
	now := w.now()
	if now == 0 || tick > live.TickOf(now) {
		return nil, errNotCounted
	}
	w.mu.Lock()
	w.advance(live.TickOf(now))
	w.advance(tick + 1)
	first, all := w.first, w.closed
	w.mu.Unlock()
	heading := live.Heading{Tick: tick}
	for _, c := range all {
		if c.tick == tick && tick >= first {
			return c.report(), nil
		} else if c.tick == tick {
			return partial(c.report())
		}
	}
	if tick < first {
		return nil, errNotCounted
	}
	return new(live.Table).Report(heading).EncodePlain(), nil
}

// partial marks the report of the tick in which a writer started. The one who asked knows its name.
func partial(encoded []byte) ([]byte, error) {
	r, err := live.Decode(encoded)
	if err != nil {
		return nil, err
	}
	r.Silent = []string{""}
	return r.EncodePlain(), nil
}

// judge implements record.Judge.
type judge struct {
	window time.Duration
	effort *rate.Limiter

	mu       sync.Mutex
	requests *model.Requests
	aged     time.Time
}

func (j *judge) Affords(spans int) bool { return j.effort.AllowN(time.Now(), spans) }

func (j *judge) Nested(spans []span.Span) []bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	if time.Since(j.aged) >= j.window {
		j.requests.EndWindow()
		j.aged = time.Now()
	}
	return j.requests.Nested(spans)
}
