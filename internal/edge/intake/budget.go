package intake

import (
	"math/bits"
	"slices"
	"sync"
)

// callBytes is what a request costs before it has a body: its goroutine, its
// headers and the transport's buffers.
const callBytes = 32 << 10

// budget is the memory for requests in progress. A request that does not fit is
// pushed back at once, since one that waited would hold memory too.
//
// One request at a time may go outside the budget. Without that, large requests
// could each take part of it and all fail, again and again.
type budget struct {
	limit int64

	mu      sync.Mutex
	used    int64
	outside *lease
}

// lease is one request's part of the budget.
type lease struct {
	budget  *budget
	held    int64
	buffers []*[]byte
}

// charge adds n bytes to the lease, or returns errBusy.
func (l *lease) charge(n int) error {
	b := l.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	limit := b.limit
	if l.held+int64(n) > limit/64 {
		limit -= limit / 4 // so that large requests, stalled or not, leave room for small ones
	}
	switch {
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
	return nil
}

// release returns everything. The lease's buffers must not be used again.
func (l *lease) release() {
	for _, buf := range l.buffers {
		putBuffer(buf)
	}
	b := l.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.outside == l {
		b.outside = nil
	} else {
		b.used -= l.held
	}
	inFlightBytes.Sub(float64(l.held))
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
	var buf *[]byte
	if class < len(pools) {
		buf, _ = pools[class].Get().(*[]byte)
	}
	if buf == nil {
		buf = new(make([]byte, n))
	}
	l.buffers = append(l.buffers, buf)
	return *buf, nil
}

// free returns early the buffer that starts where buf does, if there is one.
func (l *lease) free(buf []byte) {
	i := slices.IndexFunc(l.buffers, func(b *[]byte) bool { return cap(buf) > 0 && &(*b)[0] == &buf[:1][0] })
	if i >= 0 {
		_ = l.charge(-len(*l.buffers[i])) // giving back cannot fail
		putBuffer(l.buffers[i])
		l.buffers = slices.Delete(l.buffers, i, i+1)
	}
}

// pools holds buffers of each power of two up to 8 MiB.
var pools [24]sync.Pool

func putBuffer(buf *[]byte) {
	if class := bits.Len(uint(len(*buf) - 1)); class < len(pools) {
		pools[class].Put(buf)
	}
}
