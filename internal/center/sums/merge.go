package sums

import (
	"maps"
	"slices"
	"time"
)

// Merge puts the rows of some files into one, each still in its own window. It has no cut calls.
// Their own windows begin at start, and no row's begins as late as end.
func Merge(files []File, start, end time.Time) (File, error) {
	all := func(time.Time) bool { return true }
	w, sources := newWriter(start), make([]Source, len(files))
	for i, f := range files {
		sources[i] = Source{File: f, Keep: all}
	}
	indexes, services, err := w.open(sources)
	if err != nil {
		return File{}, err
	}
	for i, x := range indexes {
		if err := sources[i].noteLacking(x, func(window time.Time) { w.addLacking(window); services[WithoutExactCounts] = true }); err != nil {
			return File{}, err
		}
	}
	row := new(Row)
	for service := range services {
		short, err := shortfallOf(sources, indexes, service)
		if err != nil {
			return File{}, err
		}
		w.partial[service] = short.whole
		low := map[string]bool{} // by name
		for t := range tables {
			for i, x := range indexes {
				implied := x.impliedIn(t)
				add := func(r *Row) {
					k := r.Key().with(implied)
					if _, judged := low[k.Name]; t == Operations && !judged {
						low[k.Name] = short.mayLack(k.Name)
					}
					w.add(t, service, r.Window, k, r.Value(true))
				}
				if err := sources[i].parts(x, t, service)(func(rows []byte) error { return x.Scan(rows, row, all, add) }); err != nil {
					return File{}, err
				}
			}
			if t == Operations || t == Rows {
				// The file must not vouch for a name that one of its models may have folded away. An empty row outside every window says so.
				maps.DeleteFunc(low, func(_ string, is bool) bool { return !is })
				for _, name := range slices.Sorted(maps.Keys(low)) {
					w.add(t, service, end.Add(-time.Millisecond), Key{Name: name}, &Value{MayBeLow: true})
				}
			}
			w.endRows(t, service)
		}
	}
	return w.finish(), nil
}

// endRows is pack for one service, so that only its rows are in memory uncompressed. Every service must get it.
func (w *writer) endRows(t Table, service string) {
	rows := &w.rowsOf(service)[t]
	*rows, w.packed[t] = endBlock(t, w.spilled[rows], *rows), true
	delete(w.spilled, rows)
}
