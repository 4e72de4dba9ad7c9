package sums

import "time"

// From returns a file with only the rows of f whose windows do not begin before first. It has no split calls.
func From(f File, first time.Time) (File, error) {
	s, err := f.Source(func(window time.Time) bool { return !window.Before(first) })
	if err != nil {
		return File{}, err
	}
	w := newWriter(s.base)
	if err := w.copy(s); err != nil {
		return File{}, err
	}
	return w.finish(), nil
}

// copy adds a source's rows.
func (w *writer) copy(s Source) error {
	for _, key := range s.Dimensions {
		w.dimensions[key] = true
	}
	for _, i := range s.partial {
		w.partial[s.Service(i)] = true
	}
	for t := range tables {
		if t.isCopy() {
			continue
		}
		if err := s.each(t, func(service string, r *Row) { w.add(t, service, r.Window, r.Key(), r.Value(true)) }); err != nil {
			return err
		}
	}
	return s.noteLacking(w.addLacking)
}
