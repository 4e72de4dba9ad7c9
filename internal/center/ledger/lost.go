package ledger

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
)

// A window whose own model is lost can still get spans from other models. For example, a Collector queues
// spans while its region is rebuilt, and sends them afterwards. Those spans were acknowledged, so they must show.
// Such a window is listed as applied and incomplete. Only a window that has nothing at all is listed as lost.

// splitLost sets r.lost and r.modelless, from the region's records.
func (r *Region) splitLost() {
	r.lost, r.modelless = nil, nil
	records := slices.DeleteFunc(slices.Clone(r.Records), func(rec *Record) bool { return rec.Lost == "" })
	records = r.withPastLosses(records)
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
	slices.SortFunc(r.modelless, func(a, b *Record) int { return a.End.Compare(b.End) })
}

// withPastLosses returns some records of lost windows with the runs that were written down, in order and apart.
// It adds to r.modelless those that had spans by then.
func (r *Region) withPastLosses(records []*Record) (apart []*Record) {
	if len(r.past) == 0 {
		return records
	}
	reached := r.pastRuns(pastModelless, time.Time{}, r.Next)
	for _, run := range reached {
		r.modelless = append(r.modelless, &Record{Start: run.Start, End: run.End, Lost: run.Reason.Detail})
	}
	for _, run := range r.pastRuns(pastLost, time.Time{}, r.Next) {
		length := cmp.Or(r.foldedRecord(run.End).length, r.Length)
		for _, other := range append(slices.Clip(reached), Range{Start: run.End, End: run.End}) {
			if end := clock.Earlier(other.Start, run.End); end.After(run.Start) {
				records = append(records, &Record{Start: run.Start, End: end, Length: length, Lost: run.Reason.Detail})
			}
			run.Start = clock.Later(run.Start, other.End)
		}
	}
	slices.SortStableFunc(records, func(a, b *Record) int { return a.Start.Compare(b.Start) })
	var end time.Time
	for _, rec := range records {
		if rec.Start.Before(end) {
			rec = &Record{Start: end, End: rec.End, Length: rec.Length, Lost: rec.Lost}
		}
		if rec.End.After(end) {
			apart, end = append(apart, rec), rec.End
		}
	}
	return apart
}

// sharesIn returns, for each of some lost records, the windows in it that other models add to.
func (r *Region) sharesIn(lost []*Record) map[*Record][]time.Time {
	reached := map[*Record][]time.Time{}
	for i := 0; i < len(r.models) && len(lost) > 0; i++ {
		rec := r.models[i]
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

// markModelless calls add for each window that has spans, but no model of its own.
func (r *Region) markModelless(add func(start, end time.Time, reason mark.Reason)) {
	for _, w := range r.modelless {
		add(w.Start, w.End, mark.WithoutModel.With(w.Lost))
	}
}

// LostModels returns how many of the windows that still have their records lack their own model.
func (r *Region) LostModels() (n int64) {
	for _, rec := range r.Records {
		if start := clock.Later(rec.Start, r.Horizon.Sums); rec.Lost != "" && start.Before(rec.End) {
			n += int64(Ceil(rec.End, rec.Length).Sub(Floor(start, rec.Length)) / rec.Length)
		}
	}
	return n
}
