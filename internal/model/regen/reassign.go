package regen

import (
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/tree"
)

// reassignTries is how many swaps redeal tries for one span.
const reassignTries = 30

// formerSpan is a span as it was before a swap on trial.
type formerSpan struct {
	assignedSpan
	ending
	index int32
}

// reassign looks for a swap of draws that helps the tiers of past.go and makes no misfit. It is
// one of span i or an ancestor with a span on the other side of its top's end, or one of the top with another.
func (d *assigner) reassign(i int32, heat float32, spans []assignedSpan) {
	d.queue = append(d.queue[:0], i)
	for at := i; d.nodes[at].up > 0 && len(d.queue) < maxDepth; d.queue = append(d.queue, at) {
		at -= d.nodes[at].up
	}
	line := d.queue
	for range reassignTries {
		long := line[max(min(d.below(len(line)+4)-2, len(line)-1), 0)] // the two ends have the best chances
		short := d.opposite(long, d.endings[i].past > 0)
		if short < 0 {
			continue
		}
		if d.nodes[long].lo < d.nodes[short].lo {
			long, short = short, long
		}
		d.begin()
		if d.trySwap(long, short, d.unit() < allChance); d.settleAbove(long, short, 1) && d.retime(long, short, d.allowance(heat), spans) {
			return
		}
		d.takeBack()
	}
}

// opposite draws another span of a cell that is not on the given side, or a top that would change sides for spans on it. It returns -1 if it finds none.
func (d *assigner) opposite(i int32, past bool) int32 {
	n, h := &d.nodes[i], &d.poolRanges[d.nodes[i].path]
	for range rivals {
		other := d.pool[h.from+int32(d.below(int(h.to-h.from)))]
		if d.work++; other != i && (n.up > 0 && d.endings[other].past > 0 != past || n.up == 0 && d.nodes[other].lo > n.lo == past) {
			return other
		}
	}
	return -1
}

// retime lays out the two trees of a swap on trial again. If the tiers' cost is less than allowed, it keeps the swap. If not, it restores the times.
func (d *assigner) retime(i, j int32, allowed float32, spans []assignedSpan) bool {
	swapTwins := func() {
		for _, pair := range d.twins {
			d.swapBelow(pair[0], pair[1])
		}
	}
	swapTwins()
	d.former = d.former[:0]
	var cost float32
	for _, top := range slices.Compact([]int32{d.topOf(i), d.topOf(j)}) {
		cost += d.retimeTree(top, spans)
	}
	if cost < allowed {
		for _, f := range d.former {
			d.pool[d.nodes[f.index].at] = f.index
		}
		return true
	}
	swapTwins()
	for _, f := range d.former {
		d.setEnding(f.index, f.ending)
		spans[f.index] = f.assignedSpan
	}
	return false
}

func (d *assigner) topOf(i int32) int32 {
	at, found := slices.BinarySearch(d.tops, i)
	return d.tops[at-bit(!found)]
}

// retimeTree lays out the families of a tree in which draws have changed, and returns the cost.
// A span that is wholly outside its parent keeps its distance, which may be a wait. So it must keep that place.
func (d *assigner) retimeTree(top int32, spans []assignedSpan) (cost float32) {
	const barred = 1e6
	size := spans[top].size
	for i := top; i < top+size; i++ {
		d.former = append(d.former, formerSpan{spans[i], d.endings[i], i})
	}
	d.work, d.stale = d.work+int(size), reuse.Zeroed(d.stale, int(size))
	former := d.former[len(d.former)-int(size):]
	for k := size - 1; k >= 0; k-- {
		if n := &d.nodes[top+k]; n.at != former[k].at {
			d.stale[k], d.stale[k-n.up] = true, true
		}
		if d.stale[k] {
			d.size(top+k, spans)
		}
	}
	for k := range size {
		i, n, s, was := top+k, &d.nodes[top+k], &spans[top+k], &former[k]
		room := former[k-n.up].duration
		switch place := tree.PlaceOf(was.offset, was.duration, room); {
		case n.up == 0:
		case d.g.UsualStarts[n.path].Skewed && n.lo > d.nodes[i-n.up].hi && (n.at != was.at || d.stale[k-n.up]):
			cost += barred // only its clock puts it outside, so it must fit
		case place >= tree.Before != (n.place >= tree.Before):
			cost += barred * float32(bit(n.at != was.at))
		case place == tree.Beyond:
			s.offset = was.offset - room + spans[i-n.up].duration
		case place == tree.Before:
			s.offset = was.offset + was.duration - s.duration
		}
		if cost += d.setEnding(i, d.ending(i, spans)); n.size > 1 && (d.stale[k] || s.duration != was.duration) {
			d.arrange(i, spans)
			for c := i + 1; c < i+n.size; c += spans[c].size {
				d.rejoin(c, spans)
			}
		}
	}
	return cost
}
