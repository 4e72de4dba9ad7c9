package ledger

import (
	"time"
)

// RecordPieces is JoinedPieces without blocks, so its pieces stay the same while those are made.
// It reports false if some of the range's windows have no records any more.
func (r *Region) RecordPieces(from, to time.Time) ([]Piece, bool) {
	if from.Before(r.Horizon.Folded) {
		return nil, false
	}
	return r.around(nil, from, to, r.Next.Add(1)), true
}

// Applying reports whether this node is working on a model.
func (l *Ledger) Applying() bool { return len(l.summing) > 0 }
