package shard

import (
	"math"
	"time"

	"tracefold/internal/edge/position"
)

const (
	// spanBytes is what a window needs for a span, with its values. Its fingerprint, which it can never leave out, is half of that at the seal.
	spanBytes = 48
	// A burst may add 1/burstPart to a window.
	burstPart = 6
	// A window that is full all the same leaves 1/tricklePart of the rate, which the quota gives to light senders.
	tricklePart = 32
)

// ceiling is the rate at which windows fit a worker's memory, in bytes of whole cuts. A small node reaches it before it runs
// out of CPU. Without it a window would be full before its end, and the region would take nothing until the commit.
type ceiling struct {
	window time.Duration

	room         int64
	bytes, spans float64 // sums over the cuts that were read, which fade
	excess       float64 // bytes that came above the rate
	falling      bool    // in the last cut, in which nothing was refused
	seen         uint64  // the last cut that excess has
}

// read notes a cut, the worker's spans in it, and the memory that its windows are sure of.
func (c *ceiling) read(bytes int64, spans int, room int64) {
	const fade = 1 - 1.0/20
	c.bytes, c.spans = c.bytes*fade+float64(bytes), c.spans*fade+float64(spans)
	c.room = room
}

// rate returns bytes a second.
func (c *ceiling) rate() float64 {
	if c.spans < 1 {
		return math.MaxInt64
	}
	return float64(c.room) / spanBytes * c.bytes / c.spans / c.window.Seconds()
}

// whenFull returns the bytes a second that the region may take until a full window is sealed.
func (c *ceiling) whenFull(overflows bool) int64 {
	const least = 1 // as 0 is no limit
	if overflows || c.spans < 1 {
		return least
	}
	return max(int64(c.rate()/tricklePart), least)
}

// limit returns the bytes a second that the region may take after the cuts of snap, or 0 if no burst has begun, or if it has ended and there is room for half of another.
func (c *ceiling) limit(snap *position.Snapshot) int64 {
	rate := c.rate()
	most := rate * c.window.Seconds() / burstPart
	for ; c.seen < snap.Last().Seq; c.seen++ {
		if came := snap.Position(c.seen + 1); came != nil {
			over := float64(came.Bytes()) - rate*time.Duration(came.Time-came.Since).Seconds()
			c.excess, c.falling = min(max(c.excess+over, 0), most), over < 0 && came.Refused == 0
		}
	}
	if c.excess == 0 || c.falling && c.excess <= most/2 {
		return 0
	}
	return int64(rate + (most-c.excess)/(2*position.Every).Seconds())
}
