package ledger

import (
	"slices"
	"time"

	"tracefold/internal/base/clock"
)

// A window whose own model is lost can still get spans from other models. For example, a Collector queues
// spans while its region is rebuilt, and sends them afterwards. Those spans were acknowledged, so they must show.
// They say nothing of the window's traffic, though, so it stays lost, and rates leave it out.

// findLost sets r.lost and r.empty, from the region's records and from what was written down of those that are gone.
func (r *Region) findLost() {
	var all, found []*Record
	add := func(rec *Record, from time.Time) {
		if from = clock.Later(from, rec.Start); rec.Lost != "" && from.Before(rec.End) {
			all = append(all, &Record{Start: from, End: rec.End, Length: rec.Length, Lost: rec.Lost, AppliedAt: rec.AppliedAt})
		}
	}
	for _, rec := range r.folded {
		add(rec, time.Time{})
	}
	for _, rec := range r.Records {
		add(rec, r.Horizon.Saved)
	}
	all = apart(all)
	for _, second := range slices.Concat(r.seconds, r.foldedSeconds) {
		for start := range second.starts {
			if run := recordAt(all, start); run != nil {
				found = append(found, run.windowOf(start))
			}
		}
	}
	var blocks []*Record
	for _, run := range r.pastRuns(pastLost, time.Time{}, r.Horizon.Folded) {
		blocks = append(blocks, &Record{Start: run.Start, End: run.End, Length: r.windowLengthAt(run.Start), Lost: run.Reason.String(), AppliedAt: run.End})
	}
	r.lost = without(all, apart(found))
	r.lost = apart(slices.Concat(r.lost, without(apart(blocks), r.lost)))
	r.empty = without(r.lost, r.sharesIn(r.lost))
}

// apart sorts some runs of windows, and shortens those that overlap an earlier one.
func apart(runs []*Record) (rest []*Record) {
	slices.SortStableFunc(runs, func(a, b *Record) int { return a.Start.Compare(b.Start) })
	var end time.Time
	for _, run := range runs {
		if run.End.After(end) {
			rest, end = append(rest, run.part(clock.Later(run.Start, end), run.End)), run.End
		}
	}
	return rest
}

// part returns a run of windows with other bounds.
func (r *Record) part(from, to time.Time) *Record {
	part := *r
	part.Start, part.End = from, to
	return &part
}

func (r *Record) windowOf(t time.Time) *Record { return r.part(r.windowAt(t)) }

// without returns what is left of some runs of windows without some others. Each list is in order and apart.
func without(runs, holes []*Record) (left []*Record) {
	for _, run := range runs {
		from := run.Start
		for _, hole := range overlapping(holes, run.Start, run.End) {
			if from.Before(hole.Start) {
				left = append(left, run.part(from, hole.Start))
			}
			from = hole.End
		}
		if from.Before(run.End) {
			left = append(left, run.part(from, run.End))
		}
	}
	return left
}

// showsLost reports whether other models add to a lost window of some records, in a range.
func (r *Region) showsLost(records []*Record, from, to time.Time) bool {
	for _, rec := range records[firstAfter(records, from):] {
		if !rec.Start.Before(to) {
			break
		}
		if empty := recordAt(r.empty, clock.Later(rec.Start, from)); rec.Lost != "" && (empty == nil || empty.End.Before(clock.Earlier(rec.End, to))) {
			return true
		}
	}
	return false
}

// AddsToLost reports whether a lost window got spans when the windows in [first, end) were decided.
func (r *Region) AddsToLost(first, end time.Time) bool {
	isLost := func(window time.Time) bool { return recordAt(r.lost, window) != nil }
	return r.showsLost(r.lost, first, end) || len(r.lost) > 0 &&
		slices.ContainsFunc(r.Brought(first, end, r.lost[0].Start, r.Next), func(p Piece) bool { return slices.ContainsFunc(p.Windows(), isLost) })
}

// WithoutLost returns r with nothing in its lost windows. A coarse step that is lost only in part keeps all its spans.
func (r *Region) WithoutLost() *Region {
	if !r.showsLost(r.lost, time.Time{}, r.Next) {
		return r
	}
	rest := *r
	rest.empty, rest.hidden = r.lost, without(r.lost, r.empty)
	return &rest
}

// sharesIn returns the windows of some lost runs that other models add to, in order and apart.
func (r *Region) sharesIn(lost []*Record) (reached []*Record) {
	if len(lost) == 0 {
		return nil
	}
	for _, gap := range overlapping(lost, time.Time{}, r.Horizon.Folded) {
		for _, run := range r.pastRuns(pastCounted, gap.Start, gap.End) {
			reached = append(reached, &Record{Start: run.Start, End: run.End})
		}
	}
	for _, rec := range r.models {
		for _, gap := range lost[firstAfter(lost, rec.Oldest):] {
			first := Floor(gap.Start, rec.Length) // a longer window may begin before the gap
			if first.After(rec.Newest) {
				break
			}
			for share := range rec.Shares(first, gap.End) {
				if r.Adds(rec, share.Window) {
					reached = append(reached, gap.windowOf(clock.Later(share.Window, gap.Start)))
				}
			}
		}
	}
	return apart(reached)
}

// windowAt returns the window that holds t, in a record of lost windows. The first may be short,
// if the region was rebuilt with windows of another length.
func (r *Record) windowAt(t time.Time) (start, end time.Time) {
	start = Floor(t, r.Length)
	return clock.Later(start, r.Start), clock.Earlier(start.Add(r.Length), r.End)
}

// lostWindow fills in the window that starts at w.Start, of which rec says that its model is lost.
func (r *Region) lostWindow(w *Window, rec *Record) {
	_, w.End = rec.windowAt(w.Start)
	w.State, w.Reason, w.Epoch = Lost, rec.Lost, rec.Epoch
	for _, second := range r.seconds {
		if !second.End.Add(-second.Length).Before(w.Start) && second.Start.Before(w.End) { // it turned up after all
			w.State, w.Reason, w.AppliedAt, w.SumsOnly = Applied, "", &second.AppliedAt, w.Start.Before(r.Horizon.Models)
		}
	}
}

// LostModels returns how many of the windows that have not expired lack their own model.
func (r *Region) LostModels() (n int64) {
	for _, rec := range r.lost {
		if start := clock.Later(rec.Start, r.Horizon.Sums); start.Before(rec.End) {
			n += int64(Ceil(rec.End, rec.Length).Sub(Floor(start, rec.Length)) / rec.Length)
		}
	}
	return n
}

// LastLoss returns when the center booked the last of those windows.
func (r *Region) LastLoss() (t time.Time) {
	for _, run := range r.lost {
		t = clock.Later(t, run.AppliedAt)
	}
	return t
}
