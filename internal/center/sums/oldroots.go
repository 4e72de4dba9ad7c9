package sums

// Release 0ab53f81 wrote version 8, which marks root spans in Operations but not in Totals. Totals is the sum of Operations, so
// whatever needs the mark reads that table instead: a query that tells roots apart, and anything that copies the rows to a new file.
// Earlier versions need none of this, as they lack the exact counts, and a query of their roots says so.

// WithRoots returns the table of the file from which the rows of t can be had with their mark Root.
// If that is not t itself, they must go through AsTotals.
func (x *Index) WithRoots(t Table) Table {
	if t == Totals && x.rootlessTotals {
		return Operations
	}
	return t
}

// AsTotals turns rows of Operations into rows of Totals. Several of those may have the same key.
func (x *Index) AsTotals(rows []byte) (totals []byte, _ error) {
	err := x.Scan(rows, new(Row), everyWindow, func(r *Row) {
		k, v := r.Key(), r.Value(true)
		k.Name, v.MayBeLow = "", false // folding keeps a service's totals exact
		if v.Count > 0 || v.flags() != 0 {
			totals = appendRow(totals, r.Window.Sub(x.base), k, v)
		}
	})
	return totals, err
}

// Offset is that of the Index, in the table from which the source takes the rows of t.
func (s *Source) Offset(t Table, i int) int64 { return s.Index.Offset(s.WithRoots(t), i) }

// partsOf returns the rows of a table's section, as today's version has them.
func (s *Source) partsOf(t Table, section []byte) Parts {
	stored := s.PartsAs(s.WithRoots(t), section, Grain{ByStep: s.ByStep})
	if s.WithRoots(t) == t {
		return stored
	}
	return func(fn func(rows []byte) error) error {
		return stored(func(rows []byte) error {
			totals, err := s.AsTotals(rows)
			if err != nil {
				return err
			}
			return fn(totals)
		})
	}
}
