package regen

import (
	"math"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/group"
	"tracefold/internal/model/tree"
	"tracefold/internal/span/hist"
)

// layout chooses each span's duration within its bucket, and its start within its parent.
func (d *assigner) layout() []assignedSpan {
	spans := make([]assignedSpan, len(d.nodes))
	d.gaps = reuse.Resize(d.gaps, len(d.nodes))
	for i := int32(len(spans)) - 1; i >= 0; i-- {
		d.size(i, spans)
	}
	for i := range int32(len(spans)) {
		if spans[i].size > 1 {
			d.arrange(i, spans)
		}
	}
	return spans
}

// size gives a span the shortest duration of its bucket that holds its children, as a timed span has. If the two kinds
// were rounded differently, one of them would always be the slower where a coarse clock made the real spans equal.
func (d *assigner) size(i int32, spans []assignedSpan) {
	n := &d.nodes[i]
	lo, hi := d.g.Grid(n.path).Bounds(n.bucket)
	if extent := toInt(d.extent(i, 0, spans)); extent > lo {
		lo = min(extent+int64(n.size), hi)
	}
	spans[i] = assignedSpan{spans[i].offset, lo, n.path, n.size}
}

// toInt converts nanoseconds, which a sum of absurd durations can take out of range.
func toInt(ns float64) int64 { return int64(max(min(ns, math.MaxInt64/2), math.MinInt64/2)) }

// bucketWidth is a fine bucket's greatest duration over its least.
var bucketWidth = 1 + hist.Width(hist.FineScale)

// extent is how long a span waits for its children. stagger scales their offsets within stages.
func (d *assigner) extent(i int32, stagger float64, spans []assignedSpan) float64 {
	s := schedule[float64]{stagger: stagger}
	var held float64
	for c, end := i+1, i+d.nodes[i].size; c < end; c += d.nodes[c].size {
		held = max(held, s.next(d.g, &d.nodes[c], float64(spans[c].duration))+float64(d.heldTail(&d.nodes[c]))*bucketWidth)
	}
	return max(s.frontier, held)
}

// fit makes room for a span's children, by staggering them less.
func (d *assigner) fit(i int32, spans []assignedSpan) (extent, stagger float64) {
	room := float64(spans[i].duration - int64(spans[i].size))
	if extent = d.extent(i, 1, spans); extent <= room {
		return extent, 1
	}
	tight := d.extent(i, 0, spans)
	for stagger = 0.9 * (room - tight) / (extent - tight); stagger > 0.01; stagger /= 2 {
		if extent = d.extent(i, stagger, spans); extent <= room {
			return extent, stagger
		}
	}
	return tight, 0
}

// arrange starts a span's children. Its idle time is shared among the gaps between
// stages. If they do not fit after all, the first start early: an overlap would
// mislead more, since it takes a whole sibling off the critical path.
func (d *assigner) arrange(i int32, spans []assignedSpan) {
	extent, stagger := d.fit(i, spans)
	room, end := spans[i].duration, i+spans[i].size
	var weights float64
	for c := i + 1; c < end; c += spans[c].size {
		n := &d.nodes[c]
		own := random(d.salt<<32 + uint64(c)) // the same whenever the family is arranged
		d.gaps[c] = group.Shares[d.g.UsualStarts[n.path].Gap] * (0.6 + 0.8*own.unit())
		if n.link == opens && n.place.Awaited() {
			weights += d.gaps[c]
		}
	}
	slack := max(float64(room-int64(spans[i].size))-extent, 0)
	var latest, lasted int64 // the end of the children so far, and the duration of the last
	var instants bool
	plan, stage := schedule[float64]{stagger: stagger, frontier: -d.headStart(i, extent, spans)}, i+1
	for c := i + 1; c < end; c += spans[c].size {
		n, s := &d.nodes[c], &spans[c]
		if n.link == opens {
			plan.frontier, stage = float64(d.settle(stage, c, toInt(plan.frontier), spans)), c
			if n.place.Awaited() {
				plan.frontier += math.Floor(slack / max(weights*1.02, 1) * d.gaps[c])
			}
		}
		s.offset = toInt(plan.next(d.g, n, float64(s.duration)))
		if n.place != tree.Inside {
			s.offset = d.outside(d.stray(n), s.offset, s.duration, room, slack)
		}
		switch {
		case n.place == tree.Inside:
			s.offset = min(s.offset, room-s.duration)
		case n.place != tree.Beyond:
		case n.link != joins:
			s.offset = max(s.offset, latest+1)
		case latest > room+1:
			s.offset = max(latest-1-toInt(d.unit()*float64(min(s.duration, lasted))), room)
		}
		latest = max(latest, s.offset+s.duration)
		lasted = s.duration
		instants = instants || s.duration == 0
	}
	d.settle(stage, end, toInt(plan.frontier), spans)
	if instants {
		d.placeInstants(i, spans)
	}
}

// turn is a child, and the idle time before it.
type turn struct {
	span int32
	gap  int64
}

// headStart returns how long before a span its first child should start, if they do not all fit. That reads as a clock
// that is a little off, while a last child that sticks out claims work after the answer.
func (d *assigner) headStart(i int32, extent float64, spans []assignedSpan) float64 {
	room := float64(spans[i].duration)
	if extent <= room || extent >= 2*room || d.nodes[i+1].tail > 0 {
		return 0
	}
	return extent + float64(spans[i].size-1) - room
}

// settle decides which of a stage's tied spans ends last, and returns the stage's new end.
func (d *assigner) settle(from, to int32, frontier int64, spans []assignedSpan) int64 {
	if from == to || from+spans[from].size == to {
		return frontier
	}
	winner, total := int32(-1), 0
	for c := from; c < to; c += spans[c].size {
		if h := &d.g.UsualStarts[d.nodes[c].path]; d.nodes[c].place == tree.Inside && h.Tie > 0 && !h.Loop {
			chance := int(h.Tie - 1)
			if total += chance; d.below(total) < chance {
				winner = c
			}
		}
	}
	if winner < 0 || frontier-spans[winner].offset-spans[winner].duration > spans[winner].duration/2 {
		return frontier
	}
	spans[winner].offset = min(frontier+1, spans[winner-d.nodes[winner].up].duration) - spans[winner].duration
	return frontier + 1
}

// stray is how a span lies outside its parent. See group.Octave and group.UsualStart.
type stray struct {
	place             tree.Place
	covered, distance uint8
	queued            bool
}

func (d *assigner) stray(n *node) stray {
	place := n.place
	if place == tree.Late && d.g.Old { // it has no distance, but clocks that are behind show how far others are ahead
		place = tree.Early
	}
	return stray{n.place, n.detail, d.g.UsualStarts[n.path].Distance[place], d.g.UsualStarts[n.path].Queued}
}

// outside returns the start of a child that is not within its parent, given where its stage would start it.
func (r *random) outside(n stray, start, duration, room int64, slack float64) int64 {
	slight := duration / tree.Slight
	if n.place.Awaited() {
		usual := slack/2 + float64(duration)/1000
		if n.distance > 0 {
			usual = float64(uint64(1)<<n.distance) * 1.6
		}
		by := 1 + toInt(r.unit()*min(float64(slight), usual))
		if n.place == tree.Early {
			return -by
		}
		return max(start, room-duration+by)
	}
	if n.place >= tree.Before {
		by := 1 + toInt(float64(uint64(1)<<n.distance)*(0.5+0.25*r.unit()))
		if n.place == tree.Before {
			return -duration - by
		}
		return room + by
	}
	mean := max(min(float64(n.covered)/group.Whole, 0.99), 0.01)
	covered := min(toInt(float64(min(room, duration))*(mean+0.1*min(mean, 1-mean)*(2*r.unit()-1))), duration-slight-1)
	if n.place == tree.Ahead {
		if n.queued && duration > room+slight+1 { // only its clock puts a consumer's start first, and most of its work comes after
			return -slight - 1
		}
		return covered - duration
	}
	return room - covered
}
