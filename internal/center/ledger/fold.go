package ledger

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
	"tracefold/internal/span"
)

// A window's record, and its own sums, are needed only while its model is kept and its calls are joined. After that the
// window is folded: blocks alone answer for it. That takes these steps:
//
//  1. Horizon.Folded moves past windows that have their blocks.
//  2. Compaction makes any block again that lacks a record from before that time, or any joins of those windows.
//  3. One transaction writes down the marks of those windows, names a new checkpoint, and moves Horizon.Saved up to Folded.
//     It also deletes the records that every block has, from the oldest on, but for those within endsMargin of Folded.

const (
	// foldAge is how long records stay unless bytes are short. By then a window has its late spans, so its blocks are seldom made again.
	foldAge = span.MaxLate + 2*time.Hour
	// leastUnfolded is how much of a region's end is never folded. Rules read by delivery there, and a region may repeat a delivery.
	leastUnfolded = 2 * time.Hour
)

// endsReach is how long before a window a model may start, and bear on that window's joins.
func (r *Region) endsReach() time.Duration { return joinHops*r.reach() + span.MaxEarly }

// endsMargin is how long before Horizon.Folded the records stay. A center that loses its etcd data joins the later windows
// again, for which it needs the ends in those records' files. Other regions may have folded a little less.
func (r *Region) endsMargin() time.Duration { return r.endsReach() + 2*periods[0] }

// fold moves h.Folded as far towards a goal as it may.
func (l *Ledger) fold(ctx context.Context, v *View, r *Region, h *Horizon, goal target) {
	to := v.foldable(r, clock.Earlier(goal.records, clock.Later(goal.models, h.Models)), goal.overdue)
	if lost := overlapping(r.lostAtCenter(), h.Folded, to.Add(r.endsMargin())); to.After(h.Folded) && len(lost) > 0 && l.mayTurnUp(ctx, r, lost) {
		to = Floor(clock.Earlier(to, clock.Later(lost[0].Start.Add(-span.MaxLate), goal.full)), periods[0])
	}
	if to.After(clock.Later(h.Folded, r.First)) {
		h.Folded, h.FoldedWith, h.Models = to, r.Next, clock.Later(h.Models, to)
	}
}

// mayTurnUp reports whether to wait for a file that has some lost windows together with others, which is a checkpoint or a merged
// record. It can take their place exactly only while they are not folded. Operators get a day to bring back a node or a disk.
func (l *Ledger) mayTurnUp(ctx context.Context, r *Region, lost []*Record) bool {
	if slices.ContainsFunc(lost, func(run *Record) bool { return l.Now().Sub(clock.Later(run.AppliedAt, r.Horizon.Repaired)) < day }) {
		return true
	}
	_, complete := l.files.OrphansSoFar(ctx, filePrefix(checkpointKind, r.Name))
	return !complete
}

// lostAtCenter returns the runs of lost windows for which a file may yet turn up. Those that the region lost never had one.
func (r *Region) lostAtCenter() []*Record {
	return slices.DeleteFunc(slices.Clone(r.lost), func(run *Record) bool { return mark.ReadLoss(run.Lost).Code != mark.LostAtCenter })
}

// foldable returns how far towards a time r's Horizon.Folded may move. Regions that are behind hold it back, but not before the time overdue.
func (v *View) foldable(r *Region, wanted, overdue time.Time) time.Time {
	to := Floor(clock.Earlier(wanted, r.Next.Add(-leastUnfolded)), periods[0])
	if !to.After(clock.Later(r.First, clock.Later(r.Horizon.Sums, r.Horizon.Folded))) {
		return r.Horizon.Folded
	}
	to = Floor(v.joining(clock.Earlier(to, clock.Later(v.retainedFrom(r), overdue))), periods[0])
	for _, rec := range r.touching(r.Horizon.Folded, to) {
		if rec.Model.Name != "" && !rec.empty() && rec.End.After(r.Horizon.Folded) {
			to = clock.Earlier(to, Floor(rec.Start, periods[0]))
		}
		for id := range r.blocksLacking(rec, false) {
			if b := r.blocks.find(id); id.level == 0 && (b == nil || r.outdated(b)) && !id.block().Start.Before(r.Horizon.Folded) {
				to = clock.Earlier(to, id.block().Start)
			}
		}
	}
	for _, b := range r.blocks.overlapping(false, 0, r.Horizon.Folded, to) {
		if r.outdated(b) {
			to = clock.Earlier(to, b.Start)
		}
	}
	return clock.Later(to, r.Horizon.Folded)
}

// joining returns the first window that a join which is due may change, in any region, if that is before first.
func (v *View) joining(first time.Time) time.Time {
	for _, r := range v.Regions {
		for _, other := range v.Regions {
			if since, due := r.firstUnjoined(other); due && r.joinsHost() != nil {
				first = clock.Earlier(first, since.Add(-r.endsReach()))
			}
		}
	}
	return first
}

// recordsFrom returns the time from which windows have all their records.
func (r *Region) recordsFrom() time.Time { return clock.Later(r.Horizon.Sums, r.Horizon.Deleted) }

// deleteSpent adds to a change a batch of the records that blocks stand in for, and returns those.
func (r *Region) deleteSpent(c *change) (windows, conflicts []*Record) {
	before := r.Horizon.Folded.Add(-r.endsMargin())
	canGo := func(rec *Record) bool {
		return coord.Fits(c.ops) && !rec.lastUse().After(before) && (rec.Model.Name == "" || rec.empty()) && r.compacted(rec, false)
	}
	for _, rec := range r.Conflicts {
		if canGo(rec) {
			c.replace(kindConflict, rec, nil)
			conflicts = append(conflicts, rec)
		}
	}
	for len(windows) < len(r.Records) && canGo(r.Records[len(windows)]) {
		c.replace(kindWindow, r.Records[len(windows)], nil)
		windows = r.Records[:len(windows)+1]
	}
	return windows, conflicts
}

// saveFolded takes the last step of folding, and reports whether there was any to take.
func (l *Ledger) saveFolded(ctx context.Context, v *View, r *Region, fence coord.Cond) (bool, error) {
	c, h := &change{region: r.Name}, r.Horizon
	if !h.Sums.Before(h.Folded) {
		return false, nil
	}
	windows, conflicts := r.deleteSpent(c)
	if len(c.ops) == 0 && h.Saved.Equal(h.Folded) && h.Checkpoint.Name != "" {
		return false, nil
	}
	for id := range r.joinsOutsideBlocks(h.FoldedWith) {
		if slices.Contains(r.due(), id) && !l.outOfRoom.Load() {
			return false, nil
		}
	}
	if n := len(windows); n > 0 {
		h.Deleted = clock.Later(h.Deleted, windows[n-1].End)
	}
	for name, ns := range r.notes {
		if !ns.lastUse().After(h.Deleted) && coord.Fits(c.ops) {
			c.delete(kindNotes, name)
		}
	}
	marks, runs := v.foldedMarks(r, slices.Concat(windows, conflicts)), r.newRuns(conflicts)
	if err := l.addUncounted(ctx, v, windows, marks); err != nil {
		return false, err
	}
	next := *r.remember(c, marks, runs)
	h.Saved = h.Folded
	next.Horizon, next.Records = h, r.Records[len(windows):]
	checkpoint, ref, err := l.stageCheckpoint(ctx, &next, v.Joined(r))
	if l.outOfRoom.Store(errors.Is(err, syscall.ENOSPC)); err != nil {
		return false, err
	}
	c.deleteFile(h.Checkpoint)
	c.ops, h.Checkpoint = append(c.ops, ref.Op()), checkpoint
	done, err := l.edit(ctx, r, c, h, fence)
	if !done && err == nil {
		l.files.Discard(ref)
	}
	return true, err
}

// newRuns returns what is kept of the windows that have been folded since the last checkpoint, and of some second models that go.
func (r *Region) newRuns(conflicts []*Record) (runs []*Record) {
	var known time.Time
	if n := len(r.folded); n > 0 {
		known = r.folded[n-1].End
	}
	for _, rec := range within(r.Records, known, r.Horizon.Folded) {
		if !rec.Trimmed {
			runs = r.withRun(runs, r.runOf(rec))
		}
	}
	for _, rec := range conflicts {
		if rec.second() {
			runs = append(runs, r.runOf(rec))
		}
	}
	return runs
}

// foldedMarks returns what the records say of r's folded windows, and what else would be unknown without some that go.
func (v *View) foldedMarks(r *Region, going []*Record) pastMarks {
	marks, from, to := pastMarks{}, clock.Later(r.Horizon.Saved, r.First.Add(-span.MaxLate)), r.Horizon.Folded
	for _, rec := range going {
		for a := range rec.addends {
			from = clock.Earlier(from, cmp.Or(a.Oldest, a.Start))
		}
		if marks.addShares(pastCounted, r, rec); rec.second() {
			marks.addShares(pastSeconded, r, rec)
			continue
		}
		marks.addShares(pastEnds, r, rec.withEnds())
		unmet := Period{}
		if joined := v.Joined(r); rec.Merged != nil {
			unmet = rec.Merged.Unjoined
		} else if rec.HasEnds() && joined.Before(rec.End.Add(r.reach())) {
			unmet = Period{clock.Later(rec.Oldest, joined.Add(-r.reach())), rec.End}
		}
		marks.add(pastUnmet, Range{Start: unmet.From, End: unmet.To})
	}
	from, _ = r.Align(from, to)
	passing := func(run Range) bool {
		switch run.Reason.Code {
		case mark.NotJoinedYet, mark.ConfirmedLost, mark.CenterCopied, mark.ModelRefused: // the head has these for as long as they hold
			return true
		default:
			return run.Reason.Code == mark.Unread && r.Unread != nil
		}
	}
	marks[pastUnjoined] = slices.DeleteFunc(v.Unjoined(r, from, to), passing)
	marks[pastElsewhere] = slices.DeleteFunc(v.Elsewhere(r, from, to), passing)

	live := *r
	live.past = nil
	marks[pastIncomplete] = slices.DeleteFunc(live.Incomplete(time.Time{}, to.Add(r.endsMargin())), passing)
	marks.addBadClocks(&live, to)
	orphaned, exposed := live.WithOrphans(time.Time{}, to)
	marks.addWindows(pastOrphaned, r, orphaned)
	marks.addWindows(pastExposed, r, exposed)
	marks.addWindows(pastMisnested, r, live.Misnested(time.Time{}, to))
	marks.addWindows(pastUnnested, r, live.Unnested(time.Time{}, to))
	return marks
}

// addUncounted adds to some marks the windows of records that go, if only their ends can tell whether their callers lost their keys.
// Before version 5 of the sums, nothing counted a record's Orphans.
func (l *Ledger) addUncounted(ctx context.Context, v *View, going []*Record, marks pastMarks) error {
	for _, rec := range going {
		near := func(other *Region) bool {
			return other.IsCoarsened(other.Align(rec.Oldest.Add(-other.Length), rec.lastUse().Add(other.Length)))
		}
		if rec.ModelVersion > 0 || !rec.asks() || !slices.ContainsFunc(v.Regions, near) {
			continue
		}
		x, err := l.sumsIndex(ctx, rec.Sums)
		if err != nil && !errors.Is(err, store.ErrLost) {
			return err
		}
		if err != nil || x.Earlier() {
			marks.add(pastUnmet, Range{Start: rec.Oldest, End: rec.End})
		}
	}
	return nil
}
