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
	weighted   int // the buckets of the points' estimates, which are kept as they are
}

func pack(series []*Series) *packedSeries {
	p := new(packedSeries)
	for _, s := range series {
		p.labels = append(p.labels, s.Labels)
		p.lengths = append(p.lengths, len(s.Points))
		for _, point := range s.Points {
			p.histograms, p.buckets = point.Durations.Append(p.histograms), p.buckets+len(point.Durations)
			if point.Durations, point.weighted = nil, cloneEstimate(point.weighted); point.weighted != nil {
				p.weighted += len(point.weighted.Durations) + pointBytes/bucketBytes
			}
			p.points = append(p.points, point)
		}
	}
	return p
}

func (p *packedSeries) bytes() int64 {
	return int64(len(p.labels)*seriesBytes + cap(p.points)*pointBytes + cap(p.histograms) + p.weighted*bucketBytes)
}

// unpack returns series that share no memory which a caller could change.
func (p *packedSeries) unpack() []*Series {
	points, room := slices.Clone(p.points), make(hist.Histogram, p.buckets)
	in := codec.NewReader(p.histograms)
	for i := range points {
		points[i].weighted = cloneEstimate(points[i].weighted)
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
