package regen

import (
	"cmp"
	"math"
	"slices"

	"tracefold/internal/model/group"
	"tracefold/internal/model/tree"
)

// These are the ways to take a span across the end of its top, without changing any duration. See past.go.

// carry tries to take a span across by moving it or an ancestor. It keeps the first move that helps the tiers on the whole.
func (d *assigner) carry(i int32, move func(i, at int32, spans []assignedSpan) bool, spans []assignedSpan) bool {
	for at, depth := i, 0; d.nodes[at].up > 0 && depth < maxDepth; at, depth = at-d.nodes[at].up, depth+1 {
		if d.work++; move(i, at, spans) {
			return true
		}
	}
	return false
}

// slide looks for another wait or skew for a child, which takes span i across.
func (d *assigner) slide(i, child int32, spans []assignedSpan) bool {
	n := &d.nodes[child]
	return d.movable(child) && (d.swapPositions(i, child, spans) || !n.place.Awaited() && !d.waiting(child) && d.reskew(i, child, spans))
}

// reorder looks for another turn for a child among its siblings, which takes span i across. A model has
// the usual order of a parent's operations, but not where each call comes of one that is called several times.
func (d *assigner) reorder(i, child int32, spans []assignedSpan) bool {
	parent := child - d.nodes[child].up
	if d.nodes[child].place != tree.Inside {
		return false
	}
	family := d.queue[:0]
	for c := parent + 1; c < parent+spans[parent].size; c += spans[c].size {
		family = append(family, c)
	}
	d.queue, d.work = family, d.work+len(family)
	repeated := func(c int32) bool {
		return slices.ContainsFunc(family, func(other int32) bool {
			return other != c && d.g.Paths[spans[other].path].Operation == d.g.Paths[spans[c].path].Operation
		})
	}
	own, tries := spans[child], 0
	shuffle(&d.random, family)
	for k := 0; k < len(family) && tries < pastTries; k++ {
		other := spans[family[k]]
		// The two stretches of time that change places meet at cut.
		from, cut, to := other.offset, own.offset, own.offset+own.duration
		by := from - cut
		if other.offset > own.offset {
			from, cut, to = own.offset, own.offset+own.duration, other.offset+other.duration
			by = to - cut
		}
		if !d.crosses(i, by) {
			continue
		}
		if tries++; !repeated(child) && !repeated(family[k]) {
			continue
		}
		if cost, ok := d.exchange(family, child, from, to, by, spans); ok && cost < 0 {
			return true
		} else if ok {
			d.exchange(family, child, from, to, -by, spans)
		}
	}
	return false
}

// exchange moves a child from one end of a stretch of time to the other, and its siblings there make way.
// It returns the cost. It does nothing, and reports false, unless the child runs alone and no sibling is partly in the stretch.
func (d *assigner) exchange(family []int32, child int32, from, to, by int64, spans []assignedSpan) (cost float32, ok bool) {
	own := spans[child]
	within := func(s assignedSpan, from, to int64) bool { return s.offset < to && s.offset+s.duration > from }
	way := int64(math.MaxInt64) // the child's duration, and its gap from the others
	for _, c := range family {
		switch s := spans[c]; {
		case c == child || !within(s, from, to):
		case s.offset < from || s.offset+s.duration > to || to > spans[child-d.nodes[child].up].duration || within(s, own.offset, own.offset+own.duration),
			d.nodes[c].place != tree.Inside || d.g.Paths[s.path].Shift != d.g.Paths[own.path].Shift:
			return 0, false
		case by > 0:
			way = min(way, s.offset-from)
		default:
			way = min(way, to-s.offset-s.duration)
		}
	}
	if by > 0 {
		way = -way
	}
	for _, c := range family {
		if c != child && within(spans[c], from, to) {
			cost += d.move(c, way, spans)
		}
	}
	return cost + d.move(child, by, spans), true
}

// waiting reports whether a span is a consumer that starts after its producer has ended.
func (d *assigner) waiting(i int32) bool {
	return d.nodes[i].place == tree.Beyond && d.g.UsualStarts[d.nodes[i].path].Queued
}

// movable reports whether a span's start concerns no sibling, and may be outside its parent: it waits in a queue, or is an only child.
func (d *assigner) movable(i int32) bool {
	n, h := &d.nodes[i], &d.g.UsualStarts[d.nodes[i].path]
	return d.waiting(i) || h.Strays() && n.up == 1 && d.nodes[i-1].size == n.size+1
}

// swapPositions looks for another span of a child's cell whose wait or skew would take span i across.
func (d *assigner) swapPositions(i, child int32, spans []assignedSpan) bool {
	n := &d.nodes[child]
	h, scale := &d.poolRanges[n.path], d.g.UsualStarts[n.path].Scale
	from, to := h.from, h.to
	if !d.waiting(child) { // places are counted by octave
		octave := func(k int32, of uint16) int { return cmp.Compare(d.nodes[k].bucket>>scale, of) }
		first, _ := slices.BinarySearchFunc(d.pool[from:to], n.bucket>>scale, octave)
		end, _ := slices.BinarySearchFunc(d.pool[from:to], n.bucket>>scale+1, octave)
		from, to = from+int32(first), from+int32(end)
	}
	for range min(2*pastTries, 2*(to-from-1)) {
		other := d.pool[from+int32(d.below(int(to-from)))]
		o := &d.nodes[other]
		// A wait stays among trees of one shape, so that a topic's waits are right for the traces of any one service too.
		if d.work++; !d.movable(other) || d.g.UsualStarts[n.path].Queued && d.nodes[d.topOf(other)].shape != d.nodes[d.topOf(child)].shape {
			continue
		}
		by, ok := d.toLieLike(child, other, spans)
		back, also := d.toLieLike(other, child, spans)
		if !ok || !also || !d.crosses(i, by) {
			continue
		}
		if d.move(child, by, spans)+d.move(other, back, spans) < 0 {
			n.place, o.place = o.place, n.place
			return true
		}
		d.move(child, -by, spans)
		d.move(other, -back, spans)
	}
	return false
}

// toLieLike returns the move that gives a span another's distance from its parent, and whether it then has the other's place too.
func (d *assigner) toLieLike(i, other int32, spans []assignedSpan) (by int64, ok bool) {
	s, room, like, place := spans[i], spans[i-d.nodes[i].up].duration, spans[other], d.nodes[other].place
	offset, more := like.offset, room-spans[other-d.nodes[other].up].duration
	switch place {
	case tree.Beyond:
		offset += more
	case tree.Before:
		offset += like.duration - s.duration
	case tree.Inside, tree.Late, tree.Async:
		offset += more + like.duration - s.duration
	}
	return offset - s.offset, tree.PlaceOf(offset, s.duration, room) == place
}

// reskew looks for another start for an only child that lies well outside its parent, as a skewed clock makes it.
// A path keeps only the usual distance. The first guess is that its clock undoes the skew of its ancestors'.
func (d *assigner) reskew(i, child int32, spans []assignedSpan) bool {
	s, room := &spans[child], spans[child-1].duration
	h := &d.g.UsualStarts[s.path]
	for try := range pastTries {
		by := toInt(float64(d.across(i)) * (1 + float64(try)*d.unit()/4))
		if try == 0 {
			by = (room-s.duration)/2 - d.drift(child-1, spans) - s.offset
		}
		place, was := tree.PlaceOf(s.offset+by, s.duration, room), d.nodes[child].place
		if (place == was || min(place, was) >= tree.Before && h.Distance[place] > 0 && !h.Queued) && d.crosses(i, by) {
			if d.move(child, by, spans) < 0 {
				return true
			}
			d.move(child, -by, spans)
		}
	}
	return false
}

// bend moves a child of a skewed path by as little as takes span i across, even if that changes its place.
// The counts of places then give way, which hundreds of other spans make up for, while an operation has few slow spans.
func (d *assigner) bend(i, child int32, spans []assignedSpan) bool {
	if h := &d.g.UsualStarts[spans[child].path]; !h.Skewed || h.Queued || !d.movable(child) {
		return false
	}
	by := d.across(i)
	if d.move(child, by, spans) < 0 {
		return true
	}
	d.move(child, -by, spans)
	return false
}

// across returns the least move that takes a span across.
func (d *assigner) across(i int32) int64 {
	return int64(bit(d.endings[i].past <= 0)) - d.endings[i].past
}

// drift returns how much later a span starts than it would if it and its ancestors, but for consumers, were within their parents.
func (d *assigner) drift(i int32, spans []assignedSpan) (sum int64) {
	for depth := 0; d.nodes[i].up > 0 && depth < maxDepth; i, depth = i-d.nodes[i].up, depth+1 {
		if n := &d.nodes[i]; !n.place.Awaited() && !d.g.UsualStarts[n.path].Queued {
			sum += spans[i].offset - (spans[i-n.up].duration-spans[i].duration)/2
		}
	}
	return sum
}

// cross moves spans of a cell, by as little as it can, while their tiers have any to spare. Each keeps its place and its stage.
func (d *assigner) cross(c *group.Cell, spans []assignedSpan) {
	d.queue = d.queue[:0]
	for _, i := range d.pool[d.poolRanges[c.Path].from:d.poolRanges[c.Path].to] {
		if d.surplus(i) {
			d.queue = append(d.queue, i)
		}
	}
	away := func(i int32) int64 { return max(d.endings[i].past, -d.endings[i].past) }
	slices.SortFunc(d.queue, func(x, y int32) int { return cmp.Compare(away(x), away(y)) })
	for _, i := range d.queue {
		if !d.surplus(i) {
			continue
		}
		parent, by := i-d.nodes[i].up, d.across(i)
		own, above := d.leeway(i, by, spans), int64(0)
		if d.nodes[parent].place == tree.Late {
			above = d.leeway(parent, by-own, spans)
		}
		if own+above == by {
			d.move(i, own, spans)
			d.move(parent, above, spans)
		}
	}
}

// leeway returns as much of a move as a span can make, and still lie as it does against its parent and its siblings.
func (d *assigner) leeway(i int32, by int64, spans []assignedSpan) int64 {
	n, s := &d.nodes[i], &spans[i]
	parent := i - n.up
	if !n.place.Awaited() || n.place == tree.Early || spans[parent].size > wideFamily {
		return 0
	}
	end := s.offset + s.duration
	earliest, latest := -s.offset, spans[parent].duration-end
	if n.place == tree.Late {
		earliest, latest = max(earliest, latest+1), latest+s.duration/tree.Slight
	}
	for c := parent + 1; c < parent+spans[parent].size; c += spans[c].size {
		switch from, to := spans[c].offset, spans[c].offset+spans[c].duration; {
		case c == i:
		case to <= s.offset:
			earliest = max(earliest, to-s.offset)
		case from >= end:
			latest = min(latest, from-end)
		default:
			earliest, latest = max(earliest, from+1-end), min(latest, to-1-s.offset)
		}
	}
	return min(max(by, min(earliest, 0)), max(latest, 0))
}
