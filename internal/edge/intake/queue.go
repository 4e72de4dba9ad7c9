package intake

import (
	"context"
	"sync/atomic"
	"time"

	"tracefold/internal/base/memory"
)

const (
	// mostWait is the longest queue that a request may join. Senders give up after 5 to 10 s, and the work would be wasted.
	mostWait = 2 * time.Second
	// If a sender gives up after waiting longWait in the queue, that counts as push-back. If it hangs up sooner, it does
	// not: a node that was paused or cut off finds hundreds of requests whose senders went elsewhere long ago.
	longWait = mostWait / 2
	// longTurn is how long a request of several parts may be decoded before it lets others go first. Its size does not
	// say what its parts cost.
	longTurn = mostWait / 8
)

// queue limits how many requests are decoded at once. Decoding uses memory before its amount is known, so the budget
// cannot bound it. Spans and profiles have a queue each, so neither waits for the other.
type queue struct {
	places  chan struct{}
	waiting atomic.Int64
	usual   atomic.Int64 // how long a request keeps its place
}

func newQueue(places int) *queue { return &queue{places: make(chan struct{}, max(places, 1))} }

// profilePlaces is how many requests of profiles are decoded at once. A profile at the limits takes over 100 MB while it is read,
// so a node with many cores and little memory has a place for about each 256 MiB of memory_bytes, of which requests have an eighth.
func profilePlaces(cores int, requests *memory.Account) int {
	const each = 30 << 20
	return int(min(int64(cores/2), max(requests.Sure()/each, 2)))
}

// tooLong reports whether a new request would wait for more than mostWait.
func (q *queue) tooLong() bool {
	return time.Duration(q.waiting.Load()*q.usual.Load()/int64(cap(q.places))) > mostWait
}

// run calls fn in its turn.
func (q *queue) run(ctx context.Context, fn func(*turn) error) error {
	t := &turn{queue: q, ctx: ctx}
	if err := t.begin(); err != nil {
		return err
	}
	defer t.end()
	return fn(t)
}

// A turn is a request's permission to be decoded.
type turn struct {
	*queue
	ctx   context.Context
	since time.Time // zero while it has no place
}

func (t *turn) begin() error {
	began := time.Now()
	t.waiting.Add(1)
	defer t.waiting.Add(-1)
	select {
	case t.places <- struct{}{}:
		t.since = time.Now()
		return nil
	case <-t.ctx.Done():
		if time.Since(began) < longWait {
			return unavailable.errorf("not stored: %v", t.ctx.Err())
		}
		return errBusy
	}
}

func (t *turn) end() {
	if t.since.IsZero() {
		return
	}
	usual := time.Duration(t.usual.Load())
	most := min(16*usual+5*time.Millisecond, longTurn) // one pause of the process says little of the next request
	t.usual.Add(int64(min(time.Since(t.since), most)-usual) / 64)
	t.since = time.Time{}
	<-t.places
}

func (t *turn) isOver() bool { return time.Since(t.since) > longTurn }

// giveWay goes to the back of the queue. After an error the request has no place, and must stop.
func (t *turn) giveWay() error {
	t.end()
	if err := t.abandoned(); err != nil {
		return err
	}
	return t.begin()
}

// abandoned returns an error once the sender has given up.
func (t *turn) abandoned() error {
	if err := t.ctx.Err(); err != nil {
		return unavailable.errorf("not stored: %v", err)
	}
	return nil
}
