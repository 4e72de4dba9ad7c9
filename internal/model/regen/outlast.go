package regen

import (
	"tracefold/internal/model/group"
	"tracefold/internal/model/tree"
)

// A span can end well after its parent, and still within an ancestor that waits for it. Its parent then
// has a tail: the time from the parent's start to that span's end. Tails pass up the tree as cards are dealt.

// setTail finds a span's tail, once it and its children have their draws.
func (d *assigner) setTail(i int32) {
	n := &d.nodes[i]
	n.tail, n.far = 0, false
	s := schedule[float32]{stagger: 1}
	for c, end := i+1, i+n.size; c < end; c += d.nodes[c].size {
		child := &d.nodes[c]
		start := s.next(d.g, child, child.lo)
		if held := d.g.UsualStarts[child.path].Awaited; held != tree.Alone && child.place.Outlasts() {
			start = n.lo
			if child.place == tree.Async {
				start -= min(n.lo, child.lo) * float32(child.detail) / group.Whole
			}
			if start+child.lo > n.tail {
				n.tail, n.far = start+child.lo, held == tree.AwaitedFar
			}
		} else if child.tail > 0 && start+child.tail > n.tail {
			n.tail, n.far = start+child.tail, false
		}
	}
	if n.tail <= n.lo {
		n.tail = 0
	}
}

// heldTail returns the part of a child's tail that must lie within its parent.
func (d *assigner) heldTail(child *node) float32 {
	if child.tail == 0 || child.far || child.tail > d.poolRanges[d.g.Paths[child.path].Parent].longest {
		return 0
	}
	return child.tail
}

// assignWaits starts each consumer of a cell one of its waits after its producer has ended.
func (d *assigner) assignWaits(c *group.Cell, spans []assignedSpan) {
	if c.Waits == nil {
		return
	}
	start := func(i int32, wait tree.Wait) { spans[i].offset = spans[i-d.nodes[i].up].duration + wait.Nanoseconds() }
	d.queue = d.queue[:0]
	for _, i := range d.pool[d.poolRanges[c.Path].from:d.poolRanges[c.Path].to] {
		if d.nodes[i].place == tree.Beyond {
			d.queue = append(d.queue, i)
		}
	}
	if d.stands != nil {
		for _, i := range d.queue {
			start(i, tree.Wait(d.nodes[i].detail))
		}
		return
	}
	shuffle(&d.random, d.queue)
	waiting := d.queue
	for _, bin := range c.Waits {
		n := min(int(bin.Count), len(waiting))
		for _, i := range waiting[:n] {
			start(i, tree.Wait(bin.Bucket))
		}
		waiting = waiting[n:]
	}
}
