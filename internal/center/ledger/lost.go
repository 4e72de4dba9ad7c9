package ledger

import (
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
)

// A window whose own model is lost can still get spans from other models. For example, a Collector queues
// spans while its region is rebuilt, and sends them afterwards. Those spans were acknowledged, so they must show.
// They say nothing of the window's traffic, though, so it stays lost, and rates leave it out.

// findLost sets r.lost and r.empty, from the region's records.
func (r *Region) findLost() {
	records := slices.DeleteFunc(slices.Clone(r.Records), func(rec *Record) bool { return rec.Lost == "" })
	found := map[*Record][]time.Time{}
	for _, second := range r.seconds {
		for start := range second.starts {
			rec := recordAt(records, start)
			found[rec] = append(found[rec], start)
		}
	}
	r.lost = withoutWindows(records, found)
	r.empty = withoutWindows(r.lost, r.sharesIn(r.lost))
}

// withoutWindows returns what is left of runs of lost windows, without those that hold some times.
func withoutWindows(runs []*Record, times map[*Record][]time.Time) (left []*Record) {
	for _, run := range runs {
		keep := func(from, to time.Time) {
			if from.Before(to) {
				left = append(left, &Record{Start: from, End: to, Length: run.Length, Lost: run.Lost})
			}
		}
		from := run.Start
		for _, t := range slices.SortedFunc(slices.Values(times[run]), time.Time.Compare) {
			start, end := run.windowAt(t)
			keep(from, start)
			from = end
		}
		keep(from, run.End)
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

// WithoutLost returns r with nothing in its lost windows.
func (r *Region) WithoutLost() *Region {
	if !r.showsLost(r.lost, time.Time{}, r.Next) {
		return r
	}
	rest := *r
	rest.empty, rest.rollups = r.lost, maps.Clone(r.rollups)
	maps.DeleteFunc(rest.rollups, func(_ rollupID, u *Rollup) bool { return r.showsLost(r.lost, u.Start, u.end()) })
	return &rest
}

// sharesIn returns, for each of some lost records, the windows in it that other models add to.
func (r *Region) sharesIn(lost []*Record) map[*Record][]time.Time {
	reached := map[*Record][]time.Time{}
	for _, rec := range r.models {
		for _, gap := range lost[firstAfter(lost, rec.Oldest):] {
			first := Floor(gap.Start, rec.Length) // a longer window may begin before the gap
			if first.After(rec.Newest) {
				break
			}
			for share := range rec.Shares(first, gap.End) {
				if r.Adds(rec, share.Window) {
					reached[gap] = append(reached[gap], clock.Later(share.Window, gap.Start))
				}
			}
		}
	}
	return reached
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
		t = clock.Later(t, r.Record(run.Start).AppliedAt)
	}
	return t
}
