package ledger

import (
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/link/spool"
)

// Outages returns the runs of windows in an aligned range that have no spans at all, from an incomplete one on.
// They say no more of the region's traffic than a gap does: its senders may still be waiting to try again.
func (r *Region) Outages(from, to time.Time) (runs []Range) {
	marks := r.Incomplete(from, to)
	if len(marks) == 0 {
		return nil
	}
	for _, w := range r.Windows(marks[0].Start, to, r.First) {
		goesOn := len(runs) > 0 && runs[len(runs)-1].End.Equal(w.Start)
		if w.State == Applied && w.Spans == 0 && (len(w.Incomplete) > 0 || goesOn) {
			runs = append(runs, Range{Region: r.Name, Start: w.Start, End: w.End, State: Applied})
		}
	}
	return joinRuns(runs)
}

// lateTurnedAway is the reason for the mark on windows whose late spans were due in an outage.
const lateTurnedAway = "its late spans were due while the region could not take them"

// noteLateSpans marks the windows before an outage whose late spans were due in it. Those are as far before it as
// each of the region's last few whole models had many spans before its own window. A trickle marks nothing.
func (b *booking) noteLateSpans(name string, outage spool.Note) {
	const models = 3
	r, first := b.before, outage.From.Add(-LateReach-(models+1)*b.before.Length)
	marks := r.Incomplete(first, outage.From)
	whole := slices.DeleteFunc(slices.Clone(within(r.Records, first, outage.From)), func(rec *Record) bool {
		return rec.Lost != "" || slices.ContainsFunc(marks, func(m Range) bool {
			return spool.Note{Reason: m.Reason}.TurnedAway() && m.Start.Before(rec.End) && m.End.After(rec.Start)
		})
	})
	had := map[time.Duration]int{}
	for _, rec := range whole[max(len(whole)-models, 0):] {
		for _, lag := range rec.lags() {
			from, to := outage.From.Add(-lag), clock.Earlier(outage.To.Add(-lag), rec.End) // later windows have the outage's own mark
			if had[lag]++; had[lag] == models && from.Before(to) {
				b.note(name, spool.Note{Reason: lateTurnedAway, From: from, To: to})
			}
		}
	}
}

// LateReach is the most lateness that is looked for.
const LateReach = 10 * time.Minute

// lags returns how far before its own window a model has many spans: a hundred, or ten that are a quarter of it.
func (r *Record) lags() (lags []time.Duration) {
	var all uint64
	for share := range r.Shares(r.Oldest, r.End) {
		all += share.Spans
	}
	for share := range r.Shares(r.Start.Add(-LateReach), r.Start) {
		if share.Spans >= min(max(all/4, 10), 100) {
			lags = append(lags, r.Start.Sub(share.Window))
		}
	}
	return lags
}
