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
	d.least, d.gaps = tree.Resize(d.least, len(d.nodes)), tree.Resize(d.gaps, len(d.nodes))
	for i := int32(len(spans)) - 1; i >= 0; i-- {
		n := &d.nodes[i]
		lo, hi := hist.Bounds(n.bucket, int(d.g.Habits[n.path].Scale))
		if d.least[i] = lo; n.size > 1 {
			d.least[i] = min(max(lo, toInt(d.extent(i, 0, func(c int32) int64 { return d.least[c] }))+int64(n.size)), hi)
		}
		spans[i] = dealtSpan{duration: max(d.least[i], min(lo+toInt(d.unit()*float64(hi-lo+1)), hi)), path: n.path, size: n.size}
	}
	for i := range int32(len(spans)) {
		if spans[i].size > 1 {
			d.place(i, spans)
		}
	}
	return spans
}

// toInt converts nanoseconds, which a sum of absurd durations can take out of range.
func toInt(ns float64) int64 { return int64(max(min(ns, math.MaxInt64/2), math.MinInt64/2)) }

// distance is the nanoseconds that a Habit's Distance stands for.
func distance(bits uint8) float64 { return float64(uint64(1)<<bits) * 0.7 }

// awaited is how much of a child's duration its parent waits for.
func (d *dealer) awaited(n *node, duration float64) float64 {
	switch n.place {
	case tree.Inside, tree.Late:
		return duration
	case tree.Early:
		return max(duration-distance(d.g.Habits[n.path].Distance[tree.Early]), 0)
	}
	return 0
}

// extent is how long a span waits for its children. stagger scales their offsets within stages.
func (d *dealer) extent(i int32, stagger float64, duration func(int32) int64) (frontier float64) {
	var start float64
	for c, end := i+1, i+d.nodes[i].size; c < end; c += d.nodes[c].size {
		n := &d.nodes[c]
		if n.with {
			start += stagger * group.Shares[d.g.Habits[n.path].Offset] * (frontier - start)
		} else {
			start = frontier
		}
		frontier = max(frontier, start+d.awaited(n, float64(duration(c))))
	}
	return frontier
}

// fit makes room for a span's children: it staggers them less, then takes the short end of their buckets.
func (d *dealer) fit(i int32, spans []dealtSpan) (extent, stagger float64) {
	room := float64(spans[i].duration - int64(spans[i].size))
	duration := func(c int32) int64 { return spans[c].duration }
	if extent = d.extent(i, 1, duration); extent <= room {
		return extent, 1
	}
	if tight := d.extent(i, 0, duration); tight < room {
		for stagger = 0.9 * (room - tight) / (extent - tight); stagger > 0.01; stagger /= 2 {
			if extent = d.extent(i, stagger, duration); extent <= room {
				return extent, stagger
			}
		}
		return tight, 0
	}
	for c := i + 1; c < i+spans[i].size; c += spans[c].size {
		spans[c].duration = d.least[c]
	}
	return d.extent(i, 0, duration), 0
}

// place starts a span's children. Its idle time is shared among the gaps between
// stages. If they do not fit after all, the last one sticks out: an overlap would
// mislead more, since it takes a whole sibling off the critical path.
func (d *dealer) place(i int32, spans []dealtSpan) {
	extent, stagger := d.fit(i, spans)
	room, end := spans[i].duration, i+spans[i].size
	var weights float64
	for c := i + 1; c < end; c += spans[c].size {
		n := &d.nodes[c]
		if d.gaps[c] = group.Shares[d.g.Habits[n.path].Gap] * (0.6 + 0.8*d.unit()); !n.with && n.place < tree.Async && n.place != tree.Early {
			weights += d.gaps[c]
		}
	}
	slack := max(float64(room-int64(spans[i].size))-extent, 0)
	var frontier, start int64
	stage := i + 1
	for c := i + 1; c < end; c += spans[c].size {
		n, s := &d.nodes[c], &spans[c]
		if n.with {
			start += toInt(stagger * group.Shares[d.g.Habits[n.path].Offset] * float64(frontier-start))
		} else {
			frontier = d.settle(stage, c, frontier, spans)
			stage, start = c, frontier
			if n.place == tree.Inside || n.place == tree.Late {
				start += toInt(slack / max(weights*1.02, 1) * d.gaps[c])
			}
		}
		if s.offset = start; n.place != tree.Inside {
			s.offset = d.outside(n, start, s.duration, room, slack)
		}
		if n.place < tree.Async {
			frontier = max(frontier, start+toInt(d.awaited(n, float64(s.duration))))
		}
	}
	d.settle(stage, end, frontier, spans)
}

// settle decides which of a stage's tied spans ends last, and returns the stage's new end.
func (d *dealer) settle(from, to int32, frontier int64, spans []dealtSpan) int64 {
	if from == to || from+spans[from].size == to {
		return frontier
	}
	winner, total := int32(-1), 0
	for c := from; c < to; c += spans[c].size {
		if n := &d.nodes[c]; n.place == tree.Inside && d.g.Habits[n.path].Tie > 0 {
			chance := int(d.g.Habits[n.path].Tie - 1)
			if total += chance; d.below(total) < chance {
				winner = c
			}
		}
	}
	if winner < 0 || frontier-spans[winner].offset-spans[winner].duration > spans[winner].duration/2 {
		return frontier
	}
	spans[winner].offset = frontier + 1 - spans[winner].duration
	return frontier + 1
}

// outside returns the start of a child that is not within its parent, given where its stage would start it.
func (d *dealer) outside(n *node, start, duration, room int64, slack float64) int64 {
	level := d.g.Habits[n.path].Distance[n.place]
	switch n.place {
	case tree.Early:
		return min(start-1-toInt(distance(level)*(1+0.5*d.unit())), -1)
	case tree.Beyond:
		return room + 1 + toInt(distance(level)*(0.3+1.4*d.unit()))
	case tree.Late:
		over := min(float64(duration/tree.LateShare), slack/2+float64(duration)/1000)
		return max(start, room-duration+1+toInt(over*d.unit()))
	}
	if !n.with {
		start += toInt(slack * group.Shares[min(int(level), len(group.Shares))-1])
	}
	return min(max(start, room-duration+1+duration/tree.LateShare), room)
}
