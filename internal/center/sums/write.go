package sums

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// File is a whole sums file.
type File struct {
	Data       []byte
	IndexBytes int // how much of Data ReadIndex needs
	// A model's sums end with the callees and then the callers of its cut calls, in so many bytes.
	Callees, Callers int64
	Decks            int64  // the bytes before those, which EncodeAnswers needs
	Spans, Errors    uint64 // in all, if it is from FromModel
}

// Only blocks with names, and past this size, are worth compressing.
const compressFrom = 256

// writer gathers the encoded rows of each service.
type writer struct {
	base       time.Time
	services   map[string]*[tables][]byte
	dimensions map[string]bool // see Index
	packed     [tables]bool
}

func newWriter(base time.Time) *writer {
	return &writer{base: base.Truncate(time.Millisecond), services: map[string]*[tables][]byte{}, dimensions: map[string]bool{}}
}

func (w *writer) rowsOf(service string) *[tables][]byte {
	rows := w.services[service]
	if rows == nil {
		rows = new([tables][]byte)
		w.services[service] = rows
	}
	return rows
}

func (w *writer) add(t Table, service string, window time.Time, k Key, v *Value) {
	rows := w.rowsOf(service)
	rows[t] = appendRow(rows[t], window.Sub(w.base), k, v)
}

// pack turns the rows of some tables into blocks. Nothing more may be added to those.
func (w *writer) pack(some ...Table) {
	for _, t := range some {
		for _, rows := range w.services {
			switch {
			case w.packed[t]:
			case len(rows[t]) > compressFrom && (t == Operations || t == Rows || t == Calls || t == Callers):
				rows[t] = compressor.EncodeAll(rows[t], []byte{blockZstd})
			case len(rows[t]) > 0:
				rows[t] = slices.Insert(rows[t], 0, blockPlain)
			}
		}
		w.packed[t] = true
	}
}

func (w *writer) finish() File {
	names := slices.Sorted(maps.Keys(w.services))
	index := binary.AppendVarint(nil, w.base.UnixMilli())
	for _, list := range [][]string{slices.Sorted(maps.Keys(w.dimensions)), names} {
		index = binary.AppendUvarint(index, uint64(len(list)))
		for _, name := range list {
			index = codec.AppendBytes(index, name)
		}
	}
	blocks := [][]byte{nil}
	for t := range tables {
		w.pack(t)
		for _, name := range names {
			blocks = append(blocks, w.services[name][t])
			index = binary.AppendUvarint(index, uint64(len(w.services[name][t])))
		}
	}
	blocks[0] = format.Wrap(nil, index)
	return File{Data: slices.Concat(blocks...), IndexBytes: len(blocks[0])}
}

// group adds up the values of one table, service and window.
type group map[Key]*Value

func (g group) add(k Key, v *Value) {
	if g[k] == nil {
		g[k] = new(Value)
	}
	g[k].Add(v)
}

// flush writes the group's rows and empties it.
func (g group) flush(w *writer, t Table, service string, window time.Time) {
	for _, k := range slices.SortedFunc(maps.Keys(g), compareKeys) {
		w.add(t, service, window, k, g[k])
	}
	clear(g)
}

func compareKeys(a, b Key) int {
	return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Status, b.Status),
		cmp.Compare(a.Marks, b.Marks), cmp.Compare(a.Dimensions, b.Dimensions))
}

// spanTables adds up the spans of one service and window at a time.
type spanTables struct {
	*writer
	service                   string
	window                    time.Time
	brief, totals, operations group
}

func (t *spanTables) flush() {
	t.brief.flush(t.writer, Brief, t.service, t.window)
	t.totals.flush(t.writer, Totals, t.service, t.window)
	t.operations.flush(t.writer, Operations, t.service, t.window)
}

func (t *spanTables) addSum(s *model.Sum, v Value) {
	if s.Op.Service != t.service || !s.Window.Equal(t.window) {
		t.flush()
		t.service, t.window = s.Op.Service, s.Window
	}
	k := Key{Name: s.Op.Name, Dimensions: dimensionsOf(s.Row, span.DimSampling), Kind: s.Op.Kind, Status: s.Status}
	if s.Nested {
		k.Marks = Nested
	}
	brief := Key{Dimensions: k.Dimensions, Kind: k.Brief()}
	if k.Served() && refused(s.Row) {
		brief.Marks = Refused
	}
	for _, p := range s.Row.Dimensions {
		if !slices.Contains(DefaultDimensions, p.Key) {
			t.dimensions[p.Key] = true
		}
	}
	t.add(Rows, t.service, t.window, Key{k.Name, dimensionsOf(s.Row), k.Kind, k.Status, k.Marks | brief.Marks | unknown(s.Row)}, &v)
	t.operations.add(k, &v)
	k.Name, v.MayBeLow = "", false // folding keeps a service's totals exact
	t.totals.add(k, &v)
	t.brief.add(brief, &v)
}

func unknown(row *span.Row) Marks {
	if row.Unknown {
		return Unknown
	}
	return 0
}

// valueOf returns so many spans of a row, without their durations.
func valueOf(row *span.Row, count uint64, failed bool) Value {
	v := Value{Count: count, Sampled: row.Weight() > 1}
	if failed {
		v.Errors = count
	}
	return v
}

// FromModel makes the sums of the model of the window at start, and in the same pass its guide.
func FromModel(m *model.Model, start time.Time) (_ File, guide []byte, err error) {
	w, g := newWriter(start), newGraph()
	spans := &spanTables{writer: w, brief: group{}, totals: group{}, operations: group{}}
	var ends model.Ends
	var count, failed uint64
	if g.oldPeers, err = m.OldPeers(); err != nil {
		return File{}, nil, err
	}
	finishGuide, err := m.Tally(func(s model.Sum) {
		v := valueOf(s.Row, s.Count, s.Status == span.StatusError)
		v.Durations, v.Error, v.Coarsened, v.MayBeLow = s.Durations, s.Error, s.Coarsened, s.MayBeLow
		count, failed = count+v.Count, failed+v.Errors
		spans.addSum(&s, v)
		g.addSum(&s)
	}, g.addEdge, &ends)
	if err != nil {
		return File{}, nil, err
	}
	spans.flush()
	for _, held := range m.Summary().Windows {
		for _, c := range held.Coarsened {
			for _, what := range c.GaveUp {
				w.add(GaveUp, c.Service, held.Start, Key{Name: what}, &Value{Error: c.Error, Coarsened: true})
			}
		}
	}
	var f File
	err = background.All(func() (err error) { guide, err = finishGuide(); return err }, func() error { f = finish(w, g, &ends); return nil })
	f.Spans, f.Errors = count, failed
	return f, guide, err
}

// finish adds a model's calls to its other tables.
func finish(w *writer, g *graph, ends *model.Ends) File {
	var all calls
	_ = background.All(func() error { all = g.count(); return nil }, func() error { w.pack(Operations, Rows); return nil })
	var f File
	var open, callees, callers []byte
	_ = background.All(func() error {
		all.write(w)
		f = w.finish()
		return nil
	}, func() error {
		ds := g.decks()
		callees, callers = g.encodeCallees(ends.Callees), g.encodeCallers(ends.Callers, ds)
		open = ds.encode()
		return nil
	})
	f.Data = slices.Concat(f.Data, open, callees, callers)
	f.Decks = int64(len(open))
	f.Callees = int64(len(callees))
	f.Callers = int64(len(callers))
	return f
}

// Source is the part of a file that goes into a roll-up.
type Source struct {
	File
	Keep  func(window time.Time) bool
	Model *model.Model // in place of the File, for profiles
}

// RollUp adds up sources into a file whose rows all have the window start.
func RollUp(sources []Source, start time.Time) (File, error) {
	w, indexes := newWriter(start), make([]*Index, len(sources))
	services := map[string]bool{}
	for i, s := range sources {
		x, err := s.index()
		if err != nil {
			return File{}, err
		}
		for j := range x.Len() {
			services[x.Service(j)] = true
		}
		for _, key := range x.Dimensions {
			w.dimensions[key] = true
		}
		indexes[i] = x
	}
	adder := new(Adder)
	for service := range services {
		for _, t := range []Table{Totals, Operations, Calls, Callers, GaveUp, Brief, Rows} {
			g, err := addUp(sources, indexes, t, service, adder)
			if err != nil {
				return File{}, err
			}
			g.flush(w, t, service, start)
		}
	}
	return w.finish(), nil
}

// addUp adds the sources' rows of one table and service.
func addUp(sources []Source, indexes []*Index, t Table, service string, adder *Adder) (_ group, err error) {
	defer adder.Reset()
	byKey, byID, g, row := map[Key]*Sum{}, map[string]*Sum{}, group{}, new(Row)
	for i, x := range indexes {
		j, ok := x.Find(service)
		if !ok {
			continue
		}
		rows, err := Unpack(sources[i].Data[x.Offset(t, j):x.Offset(t, j+1)])
		if err != nil {
			return nil, err
		}
		err = x.Scan(rows, row, sources[i].Keep, func(r *Row) {
			sum := byID[string(r.ID())]
			if sum == nil {
				k := r.Key()
				sum = cmp.Or(byKey[k], new(Sum))
				byKey[k], byID[string(r.ID())] = sum, sum
			}
			adder.Add(sum, r, true)
		})
		if err != nil {
			return nil, err
		}
	}
	for k, sum := range byKey {
		if g[k], err = adder.Finish(sum); err != nil {
			return nil, err
		}
	}
	return g, nil
}

func (f File) index() (*Index, error) {
	x, err := ReadIndex(f.Data[:min(f.IndexBytes, len(f.Data))])
	if err == nil && int64(x.offsets[len(x.offsets)-1])+f.Decks+f.Callees+f.Callers != int64(len(f.Data)) {
		err = fmt.Errorf("%w: a sums file's length does not match its index", codec.ErrCorrupt)
	}
	return x, err
}
