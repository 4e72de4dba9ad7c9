package shard

import (
	"math"
	"time"
)

const (
	// readPart is about how much of a worker's time for a span goes to reading it. The rest comes once its trace is whole.
	readPart = 0.2
	// mergePart is about what a window's merge adds to that time.
	mergePart = 0.5
	// So many bytes count as one more span whose work is done at once, so that a few spans do not speak for a flood of profiles.
	bytesPerSpan = 2000
	// leastCost is the CPU time from which a cost is known.
	leastCost = time.Second
)

// effort is what some steps of a worker did.
type effort struct {
	cpu             float64 // seconds of a turn that has a whole core, with the merge that is to come
	bytes           float64
	arrived, passed float64 // spans
}

// cost is what a byte takes of a node's turns, counting the work that is still to come for it. A speed shows that only
// a minute late: a flood is quick to read, and by the time that it is fitted and merged, minutes of work have been let in.
type cost struct {
	effort // which fades
	at     time.Time
}

func (c *cost) add(e effort, now time.Time) {
	fade := math.Exp(-min(now.Sub(c.at), lately).Seconds() / (remember / 2).Seconds())
	c.effort, c.at = effort{c.cpu*fade + e.cpu, c.bytes*fade + e.bytes, c.arrived*fade + e.arrived, c.passed*fade + e.passed}, now
}

// affords returns the bytes a second that the node can go on taking, given those that come, and the part of a core that a turn
// gets meanwhile. That is infinite while it is not known. owed is the work, in bytes, that a rising load has left in traces that are not whole.
func (c *cost) affords(coming, core float64) (rate, owed float64) {
	if c.cpu < leastCost.Seconds() || c.bytes == 0 || !(core > 0) {
		return math.Inf(1), 0
	}
	others := c.bytes / bytesPerSpan
	done := c.bytes * (readPart*c.arrived + (1-readPart)*c.passed + others) / (c.arrived + others)
	now := core * done / c.cpu
	return max(now, math.Sqrt(now*coming)), max(c.bytes-done, 0) // intake that is cut back leaves the turns more of the cores
}
