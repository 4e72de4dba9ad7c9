package sums

import "time"

// From returns a file with only the rows of f whose windows do not begin before first. It has no cut calls.
func From(f File, first time.Time) (File, error) {
	x, err := f.index()
	if err != nil {
		return File{}, err
	}
	w, row := newWriter(x.base), new(Row)
	for _, key := range x.Dimensions {
		w.dimensions[key] = true
	}
	keep := func(window time.Time) bool { return !window.Before(first) }
	for t := range tables {
		for i := range x.Len() {
			rows, err := Unpack(f.Data[x.Offset(t, i):x.Offset(t, i+1)])
			if err == nil {
				err = x.Scan(rows, row, keep, func(r *Row) { w.add(t, x.Service(i), r.Window, r.Key(), r.Value(true)) })
			}
			if err != nil {
				return File{}, err
			}
		}
	}
	return w.finish(), nil
}
