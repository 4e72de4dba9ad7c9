package ledger

import "time"

// Outages returns the runs of windows in an aligned range that are incomplete and have no spans at all.
// They say no more of the region's traffic than a gap does.
func (r *Region) Outages(from, to time.Time) (runs []Range) {
	marks := r.Incomplete(from, to)
	if len(marks) == 0 {
		return nil
	}
	for _, w := range r.Windows(marks[0].Start, to, r.First) {
		if w.State == Applied && len(w.Incomplete) > 0 && w.Spans == 0 {
			runs = append(runs, Range{Region: r.Name, Start: w.Start, End: w.End, State: Applied})
		}
	}
	return joinRuns(runs)
}
