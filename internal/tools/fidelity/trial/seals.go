package trial

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

const (
	grace      = int64(20 * time.Second)
	flushEvery = int64(5 * time.Second)
)

// cutter cuts a trace as the edges would: at the borders of regions, at seals,
// and where a complete trace has been quiet for half the grace. It takes every
// sender to be as slow as it may be.
type cutter struct {
	window   int64
	arrivals []arrival
	pieces   []piece
}

type arrival struct {
	span, region int
	at           int64
}

// piece is spans that a shard fits together.
type piece struct {
	region int
	model  int64 // the number of the window whose seal takes it
	spans  []arrival
}

// cut returns the pieces of t, which started in the given window or later. They
// are valid until the next call.
func (c *cutter) cut(t *workload.Trace, earliest int64) []piece {
	c.arrivals, c.pieces = c.arrivals[:0], c.pieces[:0]
	for i := range t.Spans {
		phase := int64(t.Spans[i].Op.ServiceHash % uint64(flushEvery))
		c.arrivals = append(c.arrivals, arrival{i, t.Regions[i], (t.Ready[i]-phase)/flushEvery*flushEvery + flushEvery + phase})
	}
	slices.SortFunc(c.arrivals, func(a, b arrival) int {
		return cmp.Or(cmp.Compare(a.region, b.region), cmp.Compare(a.at, b.at), cmp.Compare(a.span, b.span))
	})
	for rest := c.arrivals; len(rest) > 0; {
		p := c.next(t, rest, earliest)
		c.pieces = append(c.pieces, p)
		rest = rest[len(p.spans):]
	}
	return c.pieces
}

func (c *cutter) next(t *workload.Trace, rest []arrival, earliest int64) piece {
	first := rest[0]
	for model := max((first.at-grace/2)/c.window, earliest); ; model++ {
		end, n := (model+1)*c.window, 0
		own := first.at < end
		for ; n < len(rest) && rest[n].region == first.region && rest[n].at < end+grace; n++ {
			if n > 0 && rest[n].at-rest[n-1].at > grace/2 && complete(t.Spans, rest[:n]) {
				break
			}
			own = own || t.Spans[rest[n].span].End < end
		}
		if own {
			return piece{first.region, model, rest[:n]}
		}
	}
}

// complete reports whether no span of a piece lacks its parent.
func complete(spans []span.Span, piece []arrival) bool {
	have := map[uint64]bool{0: true}
	for _, a := range piece {
		have[spans[a.span].ID] = true
	}
	return !slices.ContainsFunc(piece, func(a arrival) bool { return !have[spans[a.span].Parent] })
}
