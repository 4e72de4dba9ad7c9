package intake

import (
	"container/list"
	"math/bits"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/memory"
	"tracefold/internal/base/reuse"
)

// callBytes is what a request costs before it has a body: its goroutine, its
// headers and the transport's buffers.
const callBytes = 32 << 10

// slowAfter is how long a body may take to arrive before its request gives way to others.
const slowAfter = 500 * time.Millisecond

// budget is the memory for requests in progress. A request that does not fit is
// pushed back at once, since one that waited would hold memory too.
//
// One request at a time may go outside the budget. Without that, large requests
// could each take part of it and all fail, again and again.
//
// Slow senders may use whatever is free, but are sure of only a quarter. Past that they
// are cut off when a prompt one needs the room.
type budget struct {
	account *memory.Account

	mu      sync.Mutex
	now     func() time.Time
	used    int64
	outside *lease
	reading list.List // the leases whose bodies are arriving, oldest first
}

// lease is one request's part of the budget.
type lease struct {
	budget  *budget
	ticket  Ticket
	held    int64
	buffers []*[]byte

	// While its body is arriving.
	since  time.Time
	cutOff func() // makes the reading fail at once
	place  *list.Element

	evicted bool // it was cut off, and no longer counts in the budget
}

// whileReading runs read, which may be ended by a call of cutOff.
func (l *lease) whileReading(read func() error, cutOff func()) error {
	b := l.budget
	b.mu.Lock()
	l.since, l.cutOff, l.place = b.now(), cutOff, b.reading.PushBack(l)
	b.mu.Unlock()
	err := read()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reading.Remove(l.place)
	if l.since = (time.Time{}); l.evicted {
		return errBusy
	}
	return err
}

func (l *lease) slow(now time.Time) bool { return !l.since.IsZero() && now.Sub(l.since) > slowAfter }

// charge adds n bytes to the lease, or returns errBusy.
func (l *lease) charge(n int) error {
	b := l.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	limit := b.account.Allowed()
	switch {
	case l.ticket.Profiles:
		limit /= 2 // so that they leave room for spans
	case l.held+int64(n) > limit/64:
		limit -= limit / 4 // so that large requests leave room for small ones
	}
	if n > 0 && b.used+int64(n) > limit && b.outside != l {
		b.makeRoom(l, limit-int64(n))
	}
	switch {
	case l.evicted:
		return errBusy
	case b.outside == l:
	case n <= 0 || b.used+int64(n) <= limit:
		b.used += int64(n)
	case b.outside == nil:
		b.outside = l
		b.used -= l.held
	default:
		return errBusy
	}
	l.held += int64(n)
	inFlightBytes.Add(float64(n))
	b.account.Add(int64(n))
	return nil
}

// makeRoom cuts off slow requests, for one that is not slow, until at most goal bytes are used or
// the place outside is free. It spares the oldest, which are the nearest to their end.
func (b *budget) makeRoom(asker *lease, goal int64) {
	now := b.now()
	if asker.slow(now) {
		return
	}
	var slow []*lease
	var held int64
	for e := b.reading.Front(); e != nil && e.Value.(*lease).slow(now); e = e.Next() {
		slow, held = append(slow, e.Value.(*lease)), held+e.Value.(*lease).held
	}
	for _, l := range slices.Backward(slow) {
		if held <= b.account.Allowed()/4 || b.used <= goal || b.outside == nil {
			return
		}
		held -= l.held
		b.evict(l)
	}
}

// evict cuts off a request whose body is arriving.
func (b *budget) evict(l *lease) {
	b.remove(l)
	b.reading.Remove(l.place)
	l.evicted = true
	l.cutOff()
}

func (b *budget) remove(l *lease) {
	if b.outside == l {
		b.outside = nil
	} else {
		b.used -= l.held
	}
	inFlightBytes.Sub(float64(l.held))
	b.account.Add(-l.held)
	l.held = 0
}

// release returns everything. The lease's buffers must not be used again.
func (l *lease) release() {
	for _, buf := range l.buffers {
		putBuffer(buf)
	}
	l.budget.mu.Lock()
	defer l.budget.mu.Unlock()
	l.budget.remove(l)
}

// buffer returns at least n bytes, which may hold an earlier request's data.
func (l *lease) buffer(n int) ([]byte, error) {
	class := bits.Len(uint(max(n, 4<<10) - 1))
	if class < len(pools) {
		n = 1 << class
	}
	if err := l.charge(n); err != nil {
		return nil, err
	}
	buf := new([]byte)
	if class < len(pools) {
		buf = pools[class].Get()
	}
	if *buf == nil {
		*buf = make([]byte, n)
	}
	l.buffers = append(l.buffers, buf)
	return *buf, nil
}

// free returns early the buffer that starts where buf does, if there is one.
func (l *lease) free(buf []byte) {
	i := slices.IndexFunc(l.buffers, func(b *[]byte) bool { return cap(buf) > 0 && &(*b)[0] == &buf[:1][0] })
	if i >= 0 {
		_ = l.charge(-len(*l.buffers[i])) // fails only if all is given back already
		putBuffer(l.buffers[i])
		l.buffers = slices.Delete(l.buffers, i, i+1)
	}
}

// pools holds buffers of each power of two up to 8 MiB. The last one that was freed is the likeliest to be in a cache.
var pools [24]reuse.Pool[[]byte]

func putBuffer(buf *[]byte) {
	if class := bits.Len(uint(len(*buf) - 1)); class < len(pools) {
		pools[class].Put(buf)
	}
}
