package regen

import (
	"tracefold/internal/model/group"
	"tracefold/internal/model/tree"
)

// A span can end well after its parent, and still within an ancestor that waits for it. Its parent then
// has a tail: the time from the parent's start to that span's end. Tails pass up the tree as draws are assigned.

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

// assignWaits starts each consumer of a cell its wait after its producer has ended.
func (d *assigner) assignWaits(c *group.Cell, spans []assignedSpan) {
	if !d.g.UsualStarts[c.Path].Queued {
		return
	}
	holders := d.pool[d.poolRanges[c.Path].from:d.poolRanges[c.Path].to]
	spare := d.queue[:0] // those that were assigned a place after their producers, and have no wait
	for _, i := range holders {
		if d.nodes[i].place == tree.Beyond && d.waits[i] == 0 {
			spare = append(spare, i)
		}
	}
	d.queue = spare
	shuffle(&d.random, spare)
	for _, bin := range c.Waits {
		for n := bin.Count; n > 0 && len(spare) > 0; n, spare = n-1, spare[1:] {
			d.waits[spare[0]] = max(tree.Wait(bin.Bucket), 1)
		}
	}
	for _, i := range holders {
		n := &d.nodes[i]
		if d.waits[i] == 0 {
			continue
		}
		if n.place != tree.Beyond && len(spare) > 0 {
			other, s := &d.nodes[spare[0]], &spans[spare[0]]
			if other.place, other.detail, s.offset = n.place, n.detail, 0; n.place != tree.Inside {
				s.offset = d.outside(d.stray(other), 0, s.duration, spans[spare[0]-other.up].duration, 0)
			}
			spare = spare[1:]
		}
		n.place, spans[i].offset = tree.Beyond, spans[i-n.up].duration+d.waits[i].Nanoseconds()
	}
}
