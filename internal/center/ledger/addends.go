package ledger

import (
	"iter"
	"time"
)

// This file tells which of the records' files a block has taken in.

// addend is one file that adds to a region's sums: those of a record's model, or what joins changed.
type addend struct {
	*Record
	joins bool
	came  time.Time // a block has it if its Through is later
}

// own returns the addend of the record's model.
func (r *Record) own() addend { return addend{r, false, r.delivered()} }

// addends yields those of a record.
func (r *Record) addends(yield func(addend) bool) {
	for i, rec := range [...]*Record{r, r.Joins, r.Ahead} {
		a := r.own()
		if i > 0 {
			a = addend{rec, true, r.joinsSettled()}
		}
		if rec != nil && !yield(a) {
			return
		}
	}
}

// inBlock reports whether an addend's rows of a window are in a block over that window, which may be nil.
func (r *Region) inBlock(b *Block, a addend, window time.Time) bool {
	switch rebuilt := &r.Horizon.Recovered; {
	case a.joins && window.Before(rebuilt.Windows) && a.Start.Before(rebuilt.Hosts):
		return true
	case b == nil:
		return false
	case !a.Counted.IsZero() && (window.Before(rebuilt.Windows) || b.Details && !b.Through.After(rebuilt.Models)) && !r.blockLostAt(window):
		return a.Counted.Before(b.Through)
	}
	return a.came.Before(b.Through)
}

// blocksLacking yields the blocks that must be made, or made again, before a record's sums or its model can go. One may come several times.
func (r *Region) blocksLacking(rec *Record, details bool) iter.Seq[blockID] {
	first := r.Horizon.Sums
	if details {
		first = r.DetailsFrom()
	}
	return func(yield func(blockID) bool) {
		// A window may have no rows, but a block must list it.
		if !details && rec.Merged != nil {
			for start := range rec.starts {
				if !start.Before(first) && !r.lackingAt(rec.own(), false, start, yield) {
					return
				}
			}
		}
		if !details && rec.Epoch > 0 && rec.Lost == "" && !rec.Trimmed && !rec.Start.Before(first) && !r.lackingAt(rec.own(), false, rec.Start, yield) {
			return
		}
		for a := range rec.addends {
			var next time.Time
			for share := range r.shares(a.Record, first, a.Newest.Add(1)) {
				if share.Window.Before(next) || details && a.joins {
					continue
				}
				if next = Ceil(share.Window.Add(1), periods[0]); !r.lackingAt(a, details, share.Window, yield) {
					return
				}
			}
		}
	}
}

// lackingAt is blocksLacking for one addend and window. It reports whether yield wants more.
func (r *Region) lackingAt(a addend, details bool, window time.Time, yield func(blockID) bool) bool {
	for level := len(r.blocks.of(details)) - 1; level >= 0; level-- {
		id := idAt(details, level, window)
		b := r.blocks.find(id)
		if (b == nil && level == 0 || b != nil && (!r.inBlock(b, a, window) || r.outdated(b))) && !yield(id) {
			return false
		}
		if b != nil && b.coarseAt(window) {
			break
		}
	}
	return true
}

// compacted reports whether blocks have all of a record's sums, or of its details.
func (r *Region) compacted(rec *Record, details bool) bool {
	for range r.blocksLacking(rec, details) {
		return false
	}
	return rec.Newest.Before(r.Next) // later windows do not show yet
}
