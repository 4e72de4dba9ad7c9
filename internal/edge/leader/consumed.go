package leader

import (
	"math"
	"slices"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/node/coord"
)

// mostConsumed bounds the cut.Consumed records in etcd. A healthy region has four, and an outage that takes segments away holds about two more.
const mostConsumed = 32

// consumed returns the record of what the commit takes of the segments.
func (c *commit) consumed() *position.Consumed {
	done := len(c.snap.Positions) - len(c.replay)
	all := &position.Consumed{Window: c.window, Whole: byteRangesOf(c.snap.Positions[:done]), Partly: byteRangesOf(c.replay[:c.seal.Seq+1-c.replay[0].Seq])}
	for _, r := range c.results {
		all.Tenures = append(all.Tenures, r.Consumed)
	}
	return all
}

// committed returns the offset before which all of a segment is committed, once this commit is.
func (c *commit) committed(id segment.ID) int64 {
	if skip, ok := c.state.Skipped[id]; ok {
		return min(skip.From, c.state.Base[id])
	}
	return c.state.Base[id]
}

// byteRangesOf returns the ranges of some cuts, with those that follow each other joined.
func byteRangesOf(positions []*position.Position) (all []position.ByteRange) {
	latest := map[segment.ID]int{}
	for _, k := range positions {
		for _, r := range k.Ranges {
			if i, ok := latest[r.Segment]; ok && all[i].To == r.From {
				all[i].To = r.To
			} else {
				latest[r.Segment], all = len(all), append(all, r.Stretch())
			}
		}
	}
	return all
}

// updateConsumed returns the writes that add the commit's own record, and delete those whose bytes nobody will read again. It sets State.AwaitLost.
func (c *commit) updateConsumed() (ops []coord.Op) {
	again := byteRangesOf(c.replay)
	for id, skip := range c.state.Skipped {
		again = append(again, position.ByteRange{Segment: id, From: skip.From, To: math.MaxInt64})
	}
	var lost []position.ByteRange // what is read if a holder returns after all
	for _, u := range c.seal.UnknownLength {
		if u.Lost {
			from, _ := unreadOf(c.snap, u.Segment)
			lost = append(lost, position.ByteRange{Segment: u.Segment, From: from, To: math.MaxInt64})
		}
	}
	c.state.AwaitLost = nil
	kept := 0
	for _, r := range slices.Backward(append(slices.Clip(c.snap.Consumed), c.consumed())) {
		awaits := slices.Contains(c.snap.State.AwaitLost, r.Window) || slices.ContainsFunc(lost, r.Overlaps)
		// If the next model is withdrawn, the cuts that it began with are read again.
		follows := func(h position.Retained) bool {
			return h.Window >= r.Window && h.Window-r.Window <= (retainFor+1)*int64(c.schedule.Window)
		}
		mayWithdraw := (follows(position.Retained{Window: c.window}) || slices.ContainsFunc(c.snap.State.Retained, follows)) && len(r.Partly) > 0
		keep := kept < mostConsumed && (awaits || mayWithdraw || slices.ContainsFunc(again, r.Overlaps))
		switch {
		case keep && r.Window == c.window:
			ops = append(ops, r.Put())
		case !keep && r.Window != c.window:
			ops = append(ops, r.Delete())
		}
		if keep {
			kept++
		}
		if keep && awaits {
			c.state.AwaitLost = append(c.state.AwaitLost, r.Window)
		}
	}
	return ops
}

// withdrawConsumed returns the removal of the records that take for granted that a window's model counts: its own, and all later ones.
func withdrawConsumed(snap *position.Snapshot, window int64) (ops []coord.Op) {
	for _, r := range snap.Consumed {
		if r.Window >= window {
			ops = append(ops, r.Delete())
		}
	}
	return ops
}
