package sums

import "time"

// From returns a file with only the rows of f whose windows do not begin before first. It has no split calls.
func From(f File, first time.Time) (File, error) {
	x, err := f.index()
	if err != nil {
		return File{}, err
	}
	w := newWriter(x.base)
	if err := w.copy(f, x, func(window time.Time) bool { return !window.Before(first) }); err != nil {
		return File{}, err
	}
	return w.finish(), nil
}

// copy adds a file's rows of the windows that are to be kept.
func (w *writer) copy(f File, x *Index, keep func(window time.Time) bool) error {
	for _, key := range x.Dimensions {
		w.dimensions[key] = true
	}
	for _, i := range x.partial {
		w.partial[x.Service(i)] = true
	}
	row := new(Row)
	for t := range tables {
		for i := range x.Len() {
			err := f.parts(x, t, x.Service(i))(func(rows []byte) error {
				return x.Scan(rows, row, keep, func(r *Row) { w.add(t, x.Service(i), r.Window, r.Key(), r.Value(true)) })
			})
			if err != nil {
				return err
			}
		}
	}
	return Source{File: f, Keep: keep}.noteLacking(x, w.addLacking)
}
