package ledger

import (
	"slices"
	"time"
)

// Coarsened returns the models' sums that gave something up for a window in an aligned range.
func (r *Region) Coarsened(from, to time.Time) []Piece {
	return slices.DeleteFunc(r.Pieces(from, to, 1), func(p Piece) bool {
		return p.Record == nil && !r.foldedCoarsened(p.From, p.To) || p.Record != nil && !r.coarsened(p.Record, from, to)
	})
}

// IsCoarsened reports whether any model did.
func (r *Region) IsCoarsened(from, to time.Time) bool {
	return r.foldedCoarsened(from, to) || slices.ContainsFunc(r.touching(from, to), func(rec *Record) bool { return r.coarsened(rec, from, to) })
}

func (r *Region) coarsened(rec *Record, from, to time.Time) bool {
	for share := range r.shares(rec, from, to) {
		if share.Coarsened {
			return true
		}
	}
	return false
}
