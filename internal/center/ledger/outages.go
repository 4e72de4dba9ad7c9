package ledger

import (
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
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
	return mark.Join(runs)
}

// noteLateSpans marks the windows before an outage whose late spans were due in it. Those are as far before it as
// each of the region's last few whole models had spans before its own window.
func (b *transaction) noteLateSpans(name string, outage spool.Note) {
	const models, leastSpans = 3, 10
	r, first := b.before, outage.From.Add(-LateReach-3*models*b.before.Length)
	marks := r.Incomplete(first, outage.From)
	whole := slices.DeleteFunc(slices.Clone(within(r.Records, first, outage.From)), func(rec *Record) bool {
		return rec.Lost != "" || slices.ContainsFunc(marks, func(m Range) bool {
			return m.Reason.Code.TurnedAway() && m.Start.Before(rec.End) && m.End.After(rec.Start)
		})
	})
	had := map[time.Duration]int{}
	for _, rec := range whole[max(len(whole)-models, 0):] {
		for share := range rec.Shares(rec.Start.Add(-LateReach), rec.Start) {
			lag := rec.Start.Sub(share.Window)
			if share.Spans < leastSpans {
				continue
			}
			from, to := outage.From.Add(-lag), clock.Earlier(outage.To.Add(-lag), rec.End) // later windows have the outage's own mark
			if had[lag]++; had[lag] == models && from.Before(to) {
				b.note(name, spool.Note{Reason: mark.LateTurnedAway.Sentence(), From: from, To: to})
			}
		}
	}
}

// LateReach is the most lateness that is looked for.
const LateReach = 10 * time.Minute
