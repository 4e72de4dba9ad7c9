package ledger

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
)

// A window's record, and its own sums, are needed only while its model is kept and its calls are joined. After that the
// window is folded: blocks alone answer for it. That takes two steps, with compaction in between:
//
//  1. Horizon.Folded moves past windows that have their blocks.
//  2. Compaction makes any block again that lacks a record from before that time.
//  3. Records that every block has are deleted, from the oldest on. Their marks are written down in the same transaction.

const (
	// foldAge is how long records stay unless bytes are short. By then a window has its late spans, so its blocks are seldom made again.
	foldAge = span.MaxLate + 2*time.Hour
	// leastUnfolded is how much of a region's end is never folded. Rules read by delivery there, and a region may repeat a delivery.
	leastUnfolded = 2 * time.Hour
)

// fold moves h.Folded as far towards a goal as it may.
func (v *View) fold(r *Region, h *Horizon, goal target) {
	if folded := v.foldable(r, clock.Earlier(goal.records, clock.Later(goal.models, h.Models)), goal.full); folded.After(h.Folded) {
		h.Folded, h.Models = folded, clock.Later(h.Models, folded)
	}
}

// foldable returns how far towards a time r's Horizon.Folded may move. Joins hold it back, but not before the time full.
func (v *View) foldable(r *Region, wanted, full time.Time) time.Time {
	to := Floor(clock.Earlier(wanted, r.Next.Add(-leastUnfolded)), periods[0])
	if !to.After(clock.Later(r.First, r.recordsFrom())) {
		return r.Horizon.Folded
	}
	to = Floor(clock.Earlier(to, clock.Later(v.retainedFrom(r), full)), periods[0])
	for _, rec := range r.touching(r.Horizon.Folded, to) {
		if rec.Model.Name != "" && !rec.empty() {
			to = clock.Earlier(to, Floor(rec.Start, periods[0]))
		}
		for id := range r.lacking(rec, false) {
			if b := r.blocks.find(id); id.level == 0 && (b == nil || r.outdated(b)) && !id.block().Start.Before(r.Horizon.Folded) {
				to = clock.Earlier(to, id.block().Start)
			}
		}
	}
	if !to.After(r.First) {
		return r.Horizon.Folded
	}
	return clock.Later(to, r.Horizon.Folded)
}

// recordsFrom returns the time from which windows have all their records.
func (r *Region) recordsFrom() time.Time { return clock.Later(r.Horizon.Sums, r.Horizon.Folded) }

// spent returns the records that can go now, at most a transaction's worth.
func (r *Region) spent() (windows, conflicts []*Record) {
	const most = coord.BatchOps / 16 // of each kind; a record has a key and up to nine files
	canGo := func(rec *Record) bool {
		return !rec.lastUse().After(r.Horizon.Folded) && (rec.Model.Name == "" || rec.empty()) && r.compacted(rec, false)
	}
	n := 0
	for n < min(most, len(r.Records)) && canGo(r.Records[n]) {
		n++
	}
	for n > 0 && r.Records[n-1].Hash == "" { // a checkpoint needs the hash that the next window follows
		n--
	}
	for _, rec := range r.Conflicts {
		if len(conflicts) < most && canGo(rec) {
			conflicts = append(conflicts, rec)
		}
	}
	return r.Records[:n], conflicts
}

// dropRecords deletes a batch of the records that blocks stand in for, and reports whether there were any.
func (l *Ledger) dropRecords(ctx context.Context, v *View, r *Region, fence coord.Cond) (bool, error) {
	windows, conflicts := r.spent()
	if len(windows) == 0 {
		return false, nil
	}
	c, h, last := &change{region: r.Name}, r.Horizon, windows[len(windows)-1]
	for kind, records := range map[string][]*Record{kindWindow: windows, kindConflict: conflicts} {
		for _, rec := range records {
			c.replace(kind, rec, nil)
		}
	}
	for name, ns := range r.notes {
		if !ns.lastUse().After(last.End) && coord.Fits(c.ops) {
			c.delete(kindNotes, name)
		}
	}
	past := r.remember(c, v.marksOf(r, slices.Concat(windows, conflicts)))
	c.deleteFile(h.Checkpoint)
	var err error
	h.Checkpoint, err = l.stageCheckpoint(ctx, c, r, last, past)
	if l.outOfRoom.Store(errors.Is(err, syscall.ENOSPC)); err != nil {
		return false, err
	}
	_, err = l.edit(ctx, r, c, h, fence)
	return true, err
}
