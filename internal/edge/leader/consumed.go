package leader

import (
	"cmp"
	"encoding/json"
	"slices"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/edge/shard"
	"tracefold/internal/link/coverage"
	"tracefold/internal/node/coord"
)

// describe works out what the commit takes of the log: c.consumed for the region's own shards, and c.coverage for the center.
// Either is nil if it would tell nothing.
func (c *commit) describe(id coverage.ID) {
	done := len(c.snap.Positions) - len(c.replay)
	own := &position.Consumed{
		ID: id, Window: c.window, End: c.state.Next,
		Whole: byteRangesOf(c.snap.Positions[:done]), Partly: byteRangesOf(c.replay[:c.seal.Seq+1-c.replay[0].Seq]),
	}
	record := &coverage.Record{ID: id, Whole: position.Covered(own.Whole), Skipped: map[coverage.ID]coverage.Ranges{}}
	setAside, unread := false, coverage.Ranges{}
	for i, r := range c.results {
		own.Tenures, setAside = append(own.Tenures, r.Consumed), setAside || r.Deferred != nil
		record.Took, unread = coverage.Union(record.Took, r.Took), coverage.Union(unread, position.Covered(r.Consumed.Unread))
		for _, f := range c.snap.State.Deferred {
			if slices.Contains(r.Resumed, f.Name) {
				resumed := f.Covered(c.snap.State.Assignments[i].Partitions)
				record.Took, record.Whole = coverage.Union(record.Took, resumed), coverage.Union(record.Whole, resumed)
			}
		}
	}
	read := own.Read()
	record.Took, record.Whole = record.Took.Bridged(read.Without(unread)), record.Whole.Without(unread) // a quiet region's probes leave many gaps
	if c.contested = record.Took.Overlaps(c.contestedRanges()); len(record.Took) == 0 && !record.Whole.Overlaps(c.contestedRanges()) {
		return
	}
	if setAside { // those records may never count
		record.Whole = nil
	}
	near := slices.DeleteFunc(slices.Clone(c.snap.Consumed), func(r *position.Consumed) bool { return !read.Overlaps(r.Read()) })
	for _, r := range near {
		if !r.Void {
			own.Skipped, record.Skipped[r.ID] = append(own.Skipped, r.ID), record.Whole.Within(r.Read())
		}
	}
	if c.coverage, record.Leaned = record, c.leaned(); len(record.Took) > 0 {
		// A range that waits is cut again in every window. If each record had it, all would stay, and each would be shipped with all before it.
		untouched := func(r position.ByteRange) bool {
			return !record.Took.Overlaps(position.Covered([]position.ByteRange{r}))
		}
		own.Whole, own.Partly = slices.DeleteFunc(own.Whole, untouched), slices.DeleteFunc(own.Partly, untouched)
		c.consumed, c.added.Coverage = own, id
		record.Detail, _ = json.Marshal(withSkipped(own, near)) // they have only numbers and texts
	}
}

// withSkipped returns a record, and then those that it skipped, directly or not. It needs them all to say which runs are its own.
func withSkipped(first *position.Consumed, others []*position.Consumed) []*position.Consumed {
	all := []*position.Consumed{first}
	for i := 0; i < len(all); i++ {
		for _, r := range others {
			if slices.Contains(all[i].Skipped, r.ID) && !slices.Contains(all, r) {
				all = append(all, r)
			}
		}
	}
	return all
}

// contestedRanges returns those of the commit's cuts that a model which the region does not know of may have read too.
func (c *commit) contestedRanges() coverage.Ranges {
	var all []position.ByteRange
	for _, k := range c.snap.Positions[:c.seal.Seq+1-c.snap.Positions[0].Seq] {
		for _, r := range k.Ranges {
			if r.Recovered || cmp.Or(r.Since, k.Since) < c.state.Contested {
				all = append(all, r.Stretch())
			}
		}
	}
	return position.Covered(all)
}

// leaned returns the coverage.Record's Leaned.
func (c *commit) leaned() (ids []coverage.ID) {
	if !slices.ContainsFunc(c.results, func(r shard.Result) bool { return r.Dropped }) {
		return nil
	}
	for _, f := range c.snap.Fingerprints {
		if f.Coverage != "" && (f.Original != 0 && c.contested || contests(c.snap, f.Coverage)) {
			ids = append(ids, f.Coverage)
		}
	}
	return ids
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

// updateConsumed returns the writes that add the commit's own record, and delete those whose bytes nobody will read again.
// The center keeps the records of what may turn up later. State.Retained must be final.
func (c *commit) updateConsumed() (ops []coord.Op) {
	toRead := c.state.ToRead(c.replay)
	if c.state.Cleared = c.state.Cleared.Within(toRead); c.consumed != nil && toRead.Overlaps(c.consumed.Read()) {
		ops = append(ops, c.consumed.Put())
	}
	for _, r := range c.snap.Consumed {
		if awaited := r.Legacy() && slices.Contains(c.state.AwaitLost, r.Window); !awaited && !toRead.Overlaps(r.Read()) {
			ops = append(ops, r.Delete())
		}
	}
	return ops
}
