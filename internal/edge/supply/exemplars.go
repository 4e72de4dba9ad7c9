package supply

import (
	"context"
	"math"
	"slices"
	"time"

	"tracefold/internal/span"
	"tracefold/internal/span/exact"
)

// fetch returns, compressed, the region's spans of as many candidates as it can
// afford, and of the exemplars that other regions chose.
func (c *uploader) fetch(ctx context.Context, candidates []candidate, wanted []exact.Piece) ([]byte, []exact.Gap) {
	affordable := min(c.walks.left/c.walksEach, c.exemplars.left/2/c.bytesEach, exemplarRate*min(c.period, longestPeriod).Seconds())
	picks := c.ripe(c.chooser.choose(candidates, int(math.Ceil(affordable))))
	for _, p := range picks {
		wanted = append(wanted, exact.Piece{Trace: p.Trace, Kinds: p.Kinds})
	}
	if len(wanted) == 0 {
		return nil, nil
	}
	// Any part of a trace may be much older than the one that was notable, so the whole rings are searched.
	found := c.find(ctx, wanted, lookup{TraceBytes: traceBytes, Newest: exemplarReach})
	exact.SortPieces(found.pieces)
	packed := exact.Compress(found.pieces)
	for float64(len(packed)) > max(c.exemplars.left, 0) && len(found.pieces) > 0 {
		found.pieces, found.gaps = dropLargest(found.pieces, found.gaps, c.last.UnixNano())
		packed = exact.Compress(found.pieces)
	}
	c.exemplars.left, c.walks.left = c.exemplars.left-float64(len(packed)), c.walks.left-float64(found.walked)
	if n := float64(len(picks)); n > 0 {
		c.walksEach = (c.walksEach+float64(found.walked)/n)/2 + 1
		c.bytesEach = (c.bytesEach+float64(len(packed))/n)/2 + 1
	}
	for i := range found.gaps {
		found.gaps[i].Kinds = exact.Exemplar
	}
	return packed, found.gaps
}

// pick is an exemplar that is not yet fetched.
type pick struct {
	waiter
	walks float64 // set aside for it
}

// ripe takes new picks, and returns those whose last spans have had time to come.
func (c *uploader) ripe(picks []candidate) (due []candidate) {
	for _, p := range picks {
		c.picked = append(c.picked, pick{waiter{p, c.last}, c.walksEach})
		c.walks.left -= c.walksEach
	}
	c.picked = slices.DeleteFunc(c.picked, func(w pick) bool {
		ready := c.last.Sub(w.since) >= exact.Lag || c.last.Sub(time.Unix(0, w.Start+w.Duration)) > exact.Lag
		if ready {
			due = append(due, w.candidate)
			c.walks.left += w.walks
		}
		return ready
	})
	return due
}

// dropLargest removes the traces that are at least of the mean size, and notes it
// if another region's exemplar was among them.
func dropLargest(pieces []exact.Piece, gaps []exact.Gap, now int64) ([]exact.Piece, []exact.Gap) {
	sizes := map[span.TraceID]int{}
	for i, p := range pieces {
		sizes[p.Trace] += exact.Size(pieces[i : i+1])
	}
	mean, followed := exact.Size(pieces)/len(sizes), false
	pieces = slices.DeleteFunc(pieces, func(p exact.Piece) bool {
		followed = followed || sizes[p.Trace] >= mean && p.Marks&exact.Follows != 0
		return sizes[p.Trace] >= mean
	})
	if followed {
		gaps = append(gaps, exact.Gap{To: now, Why: "the link had no room for all exemplars"})
	}
	return pieces, gaps
}
