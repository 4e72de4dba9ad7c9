package regen

import (
	"tracefold/internal/model/group"
)

// layOut returns the trees of a timed block, which needs no assigning.
func (d *assigner) layOut(g *group.Group, b *group.Block) *assigned {
	l := &d.timed
	l.Set(g, b)
	out := &assigned{spans: make([]assignedSpan, len(l.Sites)), tops: make([]int32, 0, b.Pieces)}
	for i, site := range l.Sites {
		out.spans[i] = assignedSpan{duration: l.Durations[i], path: site.Path, size: site.Size}
		if site.Up == 0 {
			out.tops = append(out.tops, int32(i))
		} else {
			out.spans[i].offset = l.Durations[i-int(site.Up)] - l.Ends[i] - l.Durations[i]
		}
	}
	return out
}
