package ledger

import "time"

// WithCutCalls returns those of r's windows in an aligned range that some runs overlap, and that have calls whose other ends may be elsewhere.
func (r *Region) WithCutCalls(runs []Range, from, to time.Time) []Range {
	return r.withEnds(runs, from, to)
}
