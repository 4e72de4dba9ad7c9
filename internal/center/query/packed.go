package query

import (
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/span/hist"
)

// packedSeries is an answer as the cache keeps it, at about a tenth of its size.
type packedSeries struct {
	labels     []Labels
	lengths    []int   // in points
	points     []Point // without their histograms
	histograms []byte
	buckets    int
}

func pack(series []*Series) *packedSeries {
	p := new(packedSeries)
	for _, s := range series {
		p.labels = append(p.labels, s.Labels)
		p.lengths = append(p.lengths, len(s.Points))
		for _, point := range s.Points {
			p.histograms, p.buckets = point.Durations.Append(p.histograms), p.buckets+len(point.Durations)
			point.Durations = nil
			p.points = append(p.points, point)
		}
	}
	return p
}

func (p *packedSeries) bytes() int64 {
	return int64(len(p.labels)*seriesBytes + cap(p.points)*pointBytes + cap(p.histograms))
}

// unpack returns series that share no memory which a caller could change.
func (p *packedSeries) unpack() []*Series {
	points, room := slices.Clone(p.points), make(hist.Histogram, p.buckets)
	in := codec.NewReader(p.histograms)
	for i := range points {
		if n := len(hist.Read(in, room)); n > 0 {
			points[i].Durations, room = room[:n:n], room[n:]
		}
	}
	series := make([]*Series, len(p.labels))
	for i, n := range p.lengths {
		series[i], points = &Series{p.labels[i], points[:n:n]}, points[n:]
	}
	return series
}
