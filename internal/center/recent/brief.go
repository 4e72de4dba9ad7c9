package recent

import (
	"tracefold/internal/link/live"
	"tracefold/internal/span"
)

// A rule asks every few seconds for each service's requests of the last minutes, in every region. Most of a report is names and
// durations, and to step over those would take most of that rule's time. So each report is also kept as bare counts.

// report is a live.Report with its brief.
type report struct {
	*live.Report
	brief *brief // nil if a number is too large for one, or memory is short
}

func (r report) bytes() int {
	if r.brief == nil {
		return r.Bytes()
	}
	return r.Bytes() + r.brief.bytes
}

// brief is a report's cells, without their durations.
type brief struct {
	numbering *numbering // only to tell whose numbers these are
	names     []string   // of the services, by number
	cells     []briefCell
	bytes     int // with the names that it added
}

type briefCell struct {
	requests uint32
	service  uint16
	status   uint8
	late     int8 // by so many ticks
}

// numbering gives numbers to the services of a region's reports. It only grows, so a brief's names are a prefix of any later one's.
type numbering struct {
	numbers map[string]uint32
	names   []string
}

// spareNames is how many a numbering may have, besides twice those of the last report, before another is begun.
const spareNames = 256

// briefOf needs r.mu.
func (r *region) briefOf(of *live.Report) *brief {
	const nameBytes, cellBytes = 64, 8
	if r.numbering == nil {
		r.numbering = &numbering{numbers: map[string]uint32{}}
	}
	n, services := r.numbering, 0
	b, fits := &brief{numbering: n}, true
	for name, cells := range of.Services {
		number, known := n.numbers[string(name)]
		if services++; !known {
			number, n.names = uint32(len(n.names)), append(n.names, string(name))
			n.numbers[n.names[number]], b.bytes = number, b.bytes+nameBytes+len(name)
		}
		for c := range cells.All {
			short := briefCell{uint32(c.Count), uint16(number), uint8(c.Status), int8(of.Tick - c.Tick)}
			fits = fits && uint64(short.requests) == c.Count && uint32(short.service) == number && int64(short.late) == of.Tick-c.Tick
			b.cells = append(b.cells, short)
		}
	}
	if len(n.names) > 2*services+spareNames {
		n.numbers, r.numbering = nil, nil
	}
	if !fits {
		return nil
	}
	b.names, b.cells = n.names, append(make([]briefCell, 0, len(b.cells)), b.cells...)
	b.bytes += cellBytes * len(b.cells)
	return b
}

// addBrief is add for a query without durations.
func (r *reading) addBrief(b *brief, delivered int64) error {
	if r.numbering != b.numbering {
		r.numbering, r.numbered = b.numbering, nil
	}
	r.numbered = append(r.numbered, make([]*readService, max(len(b.names)-len(r.numbered), 0))...)
	for _, c := range b.cells {
		tick, counts := r.tickOf(span.Status(c.status), delivered-int64(c.late), delivered)
		if !counts {
			continue
		}
		s := r.numbered[c.service]
		if s == nil {
			s = r.service(b.names[c.service])
			r.numbered[c.service] = s
		}
		if s.wanted {
			r.point(s, span.Status(c.status), tick).Count += uint64(c.requests)
		}
		if err := r.take(); err != nil {
			return err
		}
	}
	return nil
}
