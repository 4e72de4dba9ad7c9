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
// each of the region's last few whole models had spans before its own window. The fewer spans, the more models it takes.
func (b *booking) noteLateSpans(name string, outage spool.Note) {
	const models, ofMany, leastSpans, manySpans = 8, 3, 10, 100
	r, first := b.before, outage.From.Add(-LateReach-(models+1)*b.before.Length)
	marks := r.Incomplete(first, outage.From)
	whole := slices.DeleteFunc(slices.Clone(within(r.Records, first, outage.From)), func(rec *Record) bool {
		return rec.Lost != "" || slices.ContainsFunc(marks, func(m Range) bool {
			return spool.Note{Reason: m.Reason}.TurnedAway() && m.Start.Before(rec.End) && m.End.After(rec.Start)
		})
	})
	had, hadMany := map[time.Duration]int{}, map[time.Duration]int{}
	for i := max(len(whole)-models, 0); i < len(whole); i++ {
		rec, all := whole[i], uint64(0)
		for share := range rec.Shares(rec.Oldest, rec.End) {
			all += share.Spans
		}
		for share := range rec.Shares(rec.Start.Add(-LateReach), rec.Start) {
			lag := rec.Start.Sub(share.Window)
			if share.Spans < leastSpans {
				continue
			}
			if had[lag]++; i >= len(whole)-ofMany && share.Spans >= min(all/4, manySpans) {
				hadMany[lag]++
			}
			from, to := outage.From.Add(-lag), clock.Earlier(outage.To.Add(-lag), rec.End) // later windows have the outage's own mark
			if (had[lag] == models || hadMany[lag] == ofMany) && from.Before(to) {
				b.note(name, spool.Note{Reason: lateTurnedAway, From: from, To: to})
			}
		}
	}
}

// LateReach is the most lateness that is looked for.
const LateReach = 10 * time.Minute
