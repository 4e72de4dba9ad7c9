package regen

import (
	"tracefold/internal/model/tree"
)

// stage is a run of siblings that are linked together.
type stage struct {
	from, to int32
	start    int64
	host     int32 // its longest awaited span, if an instant fits strictly within that; else 0
}

// placeInstants starts those of a span's children that take no time, as short calls do by a coarse clock. Each
// goes within the longest span of its stage, or else of the nearest one, if its path says so. Any other goes to the start of its stage.
func (d *assigner) placeInstants(i int32, spans []assignedSpan) {
	var host int32
	end := i + spans[i].size
	for from := i + 1; from < end && host == 0; {
		s := d.stageAt(from, end, spans)
		host, from = s.host, s.to
	}
	for from := i + 1; from < end; {
		s := d.stageAt(from, end, spans)
		if from = s.to; s.host > 0 {
			host = s.host
		}
		for c := s.from; c < s.to; c += spans[c].size {
			if spans[c].duration > 0 || d.nodes[c].place != tree.Inside {
				continue
			}
			offset := s.start
			if h := &spans[host]; host > 0 && d.g.UsualStarts[spans[c].path].Amid() {
				offset = min(max(spans[c].offset, h.offset+1), h.offset+h.duration-1)
			}
			spans[c].offset = min(max(offset, 0), spans[i].duration)
		}
	}
}

// stageAt returns the stage that a span opens, among siblings that go on to end.
func (d *assigner) stageAt(from, end int32, spans []assignedSpan) stage {
	s, longest := stage{from: from, to: from, start: spans[from].offset}, int64(1)
	for ; s.to < end && (s.to == from || d.nodes[s.to].link != opens); s.to += spans[s.to].size {
		if c := &spans[s.to]; d.nodes[s.to].place.Awaited() {
			if s.start = min(s.start, c.offset); c.duration > longest {
				s.host, longest = s.to, c.duration
			}
		}
	}
	return s
}
