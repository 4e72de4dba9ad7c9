package segment

import (
	"math/bits"
	"slices"
	"sync"
	"time"
)

// rememberFor covers the time from a frame's sync until shards have read its log position.
// Frames are written past the page cache, so later reads go to the disk.
const rememberFor = 3 * time.Second

// recentRun is the frames of one append, verified and synced.
type recentRun struct {
	from   int64
	frames []byte
	at     time.Time
	lent   int // to so many readers; the copy's lock guards it
}

// freeRuns has runs whose memory is each power of two. Left to the collector, they would be most of a node's garbage.
var freeRuns [64]sync.Pool

func sizeClass(n int) int { return bits.Len(uint(n - 1)) }

func newRun(from int64, frames []byte) *recentRun {
	class := sizeClass(len(frames))
	r, ok := freeRuns[class].Get().(*recentRun)
	if !ok {
		r = &recentRun{frames: make([]byte, 0, 1<<class)}
	}
	r.from, r.frames = from, append(r.frames[:0], frames...)
	return r
}

// remember keeps the copy's newest frames in memory.
func (c *localCopy) remember(r *recentRun) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.recent) == 0 {
		time.AfterFunc(rememberFor, c.expire)
	}
	r.at, c.recent = time.Now(), append(c.recent, r)
	c.h.recent.Add(int64(cap(r.frames)))
	c.forget()
}

// forget drops the runs that are old, or that there is no room for. The caller holds mu.
func (c *localCopy) forget() {
	n := 0
	for ; n < len(c.recent) && (c.h.recent.Load() > c.h.opts.Remember || time.Since(c.recent[n].at) >= rememberFor); n++ {
		r := c.recent[n]
		if c.h.recent.Add(-int64(cap(r.frames))); r.lent == 0 {
			freeRuns[sizeClass(cap(r.frames))].Put(r)
		}
	}
	c.recent = slices.Delete(c.recent, 0, n)
}

func (c *localCopy) expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.forget(); len(c.recent) > 0 {
		time.AfterFunc(rememberFor/6, c.expire)
	}
}

// recall returns the end of [from, to) that is in memory, and where that starts. It is valid until done.
func (c *localCopy) recall(from, to int64) (runs [][]byte, since int64, done func()) {
	var lent []*recentRun
	c.mu.Lock()
	defer c.mu.Unlock()
	since = to
	for _, r := range slices.Backward(c.recent) {
		start, end := max(from, r.from), r.from+int64(len(r.frames))
		boundary := func(at int64) bool { return at == end || hasHeader(c.id, at, r.frames[at-r.from:]) }
		if start < since && since <= end && boundary(start) && boundary(since) {
			runs = append(runs, r.frames[start-r.from:since-r.from])
			since, lent = start, append(lent, r)
			r.lent++
		}
	}
	slices.Reverse(runs)
	return runs, since, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, r := range lent {
			r.lent--
		}
	}
}
