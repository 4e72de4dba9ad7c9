package sums

import "time"

// Source is the rows of some windows of a file, which need not be in memory.
type Source struct {
	*Index
	Read func(offset, n int64) ([]byte, error)
	Keep func(window time.Time) bool
	// ByStep is for a source that is a block of history. Without it, only the block's totals are read.
	ByStep bool
	// First is for a model's sums: the first window that it keeps.
	First time.Time
	// OfJoins means that it has what joins changed, and so no timeline.
	OfJoins bool
}

// Source returns the file's rows of some windows.
func (f File) Source(keep func(window time.Time) bool) (Source, error) {
	x, err := f.index()
	return Source{Index: x, Keep: keep, Read: func(offset, n int64) ([]byte, error) { return f.Data[offset : offset+n], nil }}, err
}

func everyWindow(time.Time) bool { return true }

// loaded is some bytes of a file.
type loaded struct {
	offset int64
	data   []byte
}

// load reads the sections of a table's services, from one number to before another.
func (s *Source) load(t Table, from, to int) (l loaded, err error) {
	if l.offset = s.Offset(t, from); l.offset < s.Offset(t, to) {
		l.data, err = s.Read(l.offset, s.Offset(t, to)-l.offset)
	}
	return l, err
}

// section returns the bytes of a service that has been loaded, if the file has any.
func (s *Source) section(l loaded, t Table, service string) []byte {
	i, ok := s.Find(service)
	if !ok {
		return nil
	}
	return l.data[s.Offset(t, i)-l.offset : s.Offset(t, i+1)-l.offset]
}

// parts returns the rows of a service that has been loaded.
func (s *Source) parts(l loaded, t Table, service string) Parts {
	return s.partsOf(t, s.section(l, t, service))
}

// scan calls fn with those of them whose windows are to be kept.
func (s *Source) scan(l loaded, t Table, service string, keep func(window time.Time) bool, fn func(*Row)) error {
	return s.parts(l, t, service)(func(rows []byte) error { return s.Scan(rows, new(Row), keep, fn) })
}

// eachSection calls fn with the rows of each service that has any in a table. It reads a few at a time.
func (s *Source) eachSection(t Table, fn func(service string, parts Parts) error) error {
	for from, to := 0, 0; from < s.Len(); from = to {
		for to < s.Len() && s.Offset(t, to)-s.Offset(t, from) < batchBytes {
			to++
		}
		l, err := s.load(t, from, to)
		for i := from; i < to && err == nil; i++ {
			if s.Offset(t, i) < s.Offset(t, i+1) {
				err = fn(s.Service(i), s.parts(l, t, s.Service(i)))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// each calls fn with all of a table's rows that the source keeps.
func (s *Source) each(t Table, fn func(service string, r *Row)) error {
	return s.eachSection(t, func(service string, parts Parts) error {
		return parts(func(rows []byte) error { return s.Scan(rows, new(Row), s.Keep, func(r *Row) { fn(service, r) }) })
	})
}
