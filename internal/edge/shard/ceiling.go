package shard

import "time"

const (
	// spanBytes is what a window needs for a span, with its values. Its fingerprint, which it can never leave out, is half of that at the seal.
	spanBytes = 48
	// tableSpanBytes is what it needs of model.Config.MemoryBytes, which bounds a window's logs wherever they are, and so its merge.
	tableSpanBytes = 21
	// A window that is full all the same leaves 1/tricklePart of the rate, which the quota gives to light senders.
	tricklePart = 32
)

// ceiling is the rate at which windows of whole traces fit a worker's memory, in bytes of the region's log. A small node reaches it before it runs
// out of CPU. Without it a window would be full before its end, and the region would take nothing until the commit.
type ceiling struct {
	window time.Duration

	room         int64   // spans
	bytes, spans float64 // sums over the cuts that were read, which fade
}

// read notes a cut, the worker's spans in it, and how many a window is sure to hold.
func (c *ceiling) read(bytes int64, spans int, room int64) {
	const fade = 1 - 1.0/20
	c.bytes, c.spans = c.bytes*fade+float64(bytes), c.spans*fade+float64(spans)
	c.room = room
}

// rate returns bytes a second, or 0 if it is not known.
func (c *ceiling) rate() float64 {
	if c.spans < 1 {
		return 0
	}
	return float64(c.room) * c.bytes / c.spans / c.window.Seconds()
}

// whenFull returns the bytes a second that the region may take until a full window is sealed.
func (c *ceiling) whenFull(overflows bool) int64 {
	const least = 1 // as 0 is no limit
	if overflows || c.spans < 1 {
		return least
	}
	return max(int64(c.rate()/tricklePart), least)
}
