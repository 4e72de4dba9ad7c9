package intake

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// mostWait is the longest queue that a request may join. Senders give up after 5 to 10 s, and the work would be wasted.
	mostWait = 2 * time.Second
	// longWait for a turn makes it the edge's fault if the sender gives up. One that hangs up sooner was not pushed back,
	// as when a node that was paused or cut off finds hundreds of requests that were sent elsewhere long ago.
	longWait = mostWait / 2
)

// queue has a place for each request that is being decoded. That bounds the memory that is in use
// before its amount is known. Spans and profiles have one each, so neither waits for the other.
type queue struct {
	places  chan struct{}
	waiting atomic.Int64
	usual   atomic.Int64 // how long a request keeps its place
}

func newQueue(places int) *queue { return &queue{places: make(chan struct{}, max(places, 1))} }

// tooLong reports whether a new request would wait for more than mostWait.
func (q *queue) tooLong() bool {
	return time.Duration(q.waiting.Load()*q.usual.Load()/int64(cap(q.places))) > mostWait
}

// run calls fn in its turn.
func (q *queue) run(ctx context.Context, fn func() error) error {
	began := time.Now()
	q.waiting.Add(1)
	select {
	case q.places <- struct{}{}:
		q.waiting.Add(-1)
	case <-ctx.Done():
		if q.waiting.Add(-1); time.Since(began) < longWait {
			return unavailable.errorf("not stored: %v", ctx.Err())
		}
		return errBusy
	}
	began = time.Now()
	defer func() {
		usual := time.Duration(q.usual.Load())
		most := min(16*usual+5*time.Millisecond, mostWait/8) // one pause of the process says little of the next request
		q.usual.Add(int64(min(time.Since(began), most)-usual) / 64)
		<-q.places
	}()
	return fn()
}
