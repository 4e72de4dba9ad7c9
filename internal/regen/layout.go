package regen

import (
	"math"

	"tracefold/internal/model/group"
	"tracefold/internal/model/hist"
	"tracefold/internal/model/tree"
)

// layout chooses each span's duration within its bucket, and its start within its parent.
func (d *dealer) layout() []dealtSpan {
	spans := make([]dealtSpan, len(d.nodes))
	d.needs = tree.Resize(d.needs, len(d.nodes))
	for i := int32(len(spans)) - 1; i >= 0; i-- {
		n := &d.nodes[i]
		lo, hi := hist.Bounds(n.bucket, int(d.g.Habits[n.path].Scale))
		least := lo
		if n.size > 1 {
			least = min(max(lo, toInt(d.extent(i, 0, func(c int32) float64 { return d.needs[c] }))+int64(n.size)), hi)
		}
		d.needs[i] = float64(least)
		spans[i] = dealtSpan{duration: max(least, min(lo+toInt(d.unit()*float64(hi-lo+1)), hi)), offset: least, path: n.path, size: n.size}
	}
	for i := range int32(len(spans)) {
		if d.nodes[i].up == 0 {
			spans[i].offset = 0
		}
		if spans[i].size > 1 {
			d.place(i, spans)
		}
	}
	return spans
}

// toInt converts nanoseconds, which a sum of absurd durations can take out of range.
func toInt(ns float64) int64 { return int64(max(min(ns, math.MaxInt64/2), math.MinInt64/2)) }

// extent is how long the children take that are inside a span. stagger scales their offsets within stages.
func (d *dealer) extent(i int32, stagger float64, duration func(int32) float64) (frontier float64) {
	var start float64
	for c, end := i+1, i+d.nodes[i].size; c < end; c += d.nodes[c].size {
		n := &d.nodes[c]
		if n.with {
			start += stagger * group.Shares[d.g.Habits[n.path].Offset] * max(frontier-start, 0)
		} else {
			start = frontier
		}
		if n.place == tree.Inside {
			frontier = max(frontier, start+duration(c))
		}
	}
	return frontier
}

// fit makes room for a span's children: it staggers them less, then takes the
// short end of their buckets. Each child's offset holds its least duration until now.
func (d *dealer) fit(i int32, spans []dealtSpan) (extent, stagger float64) {
	room := float64(spans[i].duration)
	duration := func(c int32) float64 { return float64(spans[c].duration) }
	if extent = d.extent(i, 1, duration); extent <= room {
		return extent, 1
	}
	tight := d.extent(i, 0, duration)
	if tight < room {
		stagger = 0.9 * (room - tight) / (extent - tight)
		return d.extent(i, stagger, duration), stagger
	}
	for c := i + 1; c < i+spans[i].size; c += spans[c].size {
		spans[c].duration = spans[c].offset
	}
	return d.extent(i, 0, duration), 0
}

// place starts a span's children. Its idle time is shared among the gaps between stages.
func (d *dealer) place(i int32, spans []dealtSpan) {
	extent, stagger := d.fit(i, spans)
	room, end := float64(spans[i].duration), i+spans[i].size
	var weights float64
	for c := i + 1; c < end; c += spans[c].size {
		n := &d.nodes[c]
		d.needs[c] = group.Shares[d.g.Habits[n.path].Gap] * (0.6 + 0.8*d.unit())
		if !n.with && n.place == tree.Inside {
			weights += d.needs[c]
		}
	}
	idle := max(room-extent, 0) / max(weights*1.02, 1)
	var frontier, start float64
	for c := i + 1; c < end; c += spans[c].size {
		n, length := &d.nodes[c], float64(spans[c].duration)
		if n.with {
			start += stagger * group.Shares[d.g.Habits[n.path].Offset] * max(frontier-start, 0)
		} else {
			start = frontier + idle*d.needs[c]
		}
		if n.place != tree.Inside {
			spans[c].offset = toInt(d.outside(n, start, length, room))
			if !n.with {
				start = frontier
			}
			continue
		}
		// If they do not fit after all, the last ones overlap rather than stick out.
		frontier = max(frontier, start+length)
		spans[c].offset = max(min(toInt(start), spans[i].duration-spans[c].duration), 0)
	}
}

// outside returns the start of a child that is not within its parent, given where it would start if it were.
func (d *dealer) outside(n *node, start, length, room float64) float64 {
	by := 1 + distance(d.g.Habits[n.path].Distance[n.place])*(0.3+1.4*d.unit())
	switch {
	case n.place == tree.Early:
		return -by
	case n.place == tree.Beyond:
		return room + by
	case start+length >= room+1:
		return min(start, room)
	}
	return max(room+1-length+min(by, 0.9*length), 0)
}
