package ledger

import "time"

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
