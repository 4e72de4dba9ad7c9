package ledger

import (
	"fmt"
	"slices"
	"time"

	"tracefold/internal/base/clock"
)

// A window whose own model is lost can still get spans from other models. For example, a Collector queues
// spans while its region is rebuilt, and sends them afterwards. Those spans were acknowledged, so they must show.
// Such a window is listed as applied and incomplete. Only a window that has nothing at all is listed as lost.

// withoutModel is the reason for the mark on such a window. It takes the reason for the loss.
const withoutModel = "its own model is lost (%s), so it has only spans that came late or early"

// splitLost sets r.lost and r.modelless, from the region's records.
func (r *Region) splitLost() {
	r.lost, r.modelless = nil, nil
	records := slices.DeleteFunc(slices.Clone(r.Records), func(rec *Record) bool { return rec.Lost == "" })
	reached := r.sharesIn(records)
	for _, rec := range records {
		windows := reached[rec]
		slices.SortFunc(windows, time.Time.Compare)
		from := rec.Start
		for _, window := range slices.CompactFunc(windows, time.Time.Equal) {
			start, end := rec.windowAt(window)
			if start.After(from) {
				r.lost = append(r.lost, &Record{Start: from, End: start, Lost: rec.Lost})
			}
			if end.After(from) {
				r.modelless = append(r.modelless, &Record{Start: start, End: end, Lost: rec.Lost})
			}
			from = end
		}
		if from.Before(rec.End) {
			r.lost = append(r.lost, &Record{Start: from, End: rec.End, Lost: rec.Lost})
		}
	}
}

// sharesIn returns, for each of some lost records, the windows in it that other models add to.
func (r *Region) sharesIn(lost []*Record) map[*Record][]time.Time {
	reached := map[*Record][]time.Time{}
	for _, rec := range r.models {
		for _, gap := range lost[firstAfter(lost, rec.Oldest):] {
			if gap.Start.After(rec.Newest) {
				break
			}
			for share := range rec.Shares(gap.Start, gap.End) {
				if r.Adds(rec, share.Window) {
					reached[gap] = append(reached[gap], share.Window)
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
	if w.Epoch = rec.Epoch; recordAt(r.modelless, w.Start) == nil {
		w.State, w.Reason = Lost, rec.Lost
		return
	}
	w.State, w.AppliedAt, w.SumsOnly = Applied, &rec.End, w.Start.Before(r.Horizon.Models)
	// Releases up to 732badbd did not record when they found a window lost, so the next window's time stands in.
	later := r.Records[firstAfter(r.Records, w.Start):]
	if i := slices.IndexFunc(later, func(rec *Record) bool { return !rec.AppliedAt.IsZero() }); i >= 0 {
		w.AppliedAt = &later[i].AppliedAt
	}
}

// markModelless calls mark for each window that has spans, but no model of its own.
func (r *Region) markModelless(mark func(start, end time.Time, reason string)) {
	for _, w := range r.modelless {
		mark(w.Start, w.End, fmt.Sprintf(withoutModel, w.Lost))
	}
}

// LostModels returns how many of the windows that have not expired lack their own model.
func (r *Region) LostModels() (n int64) {
	for _, rec := range r.Records {
		if start := clock.Later(rec.Start, r.Horizon.Sums); rec.Lost != "" && start.Before(rec.End) {
			n += int64(Ceil(rec.End, rec.Length).Sub(Floor(start, rec.Length)) / rec.Length)
		}
	}
	return n
}
