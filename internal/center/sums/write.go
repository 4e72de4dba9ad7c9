package sums

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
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
	Pools            int64  // the bytes before those, which Answers.With needs
	Spans, Errors    uint64 // in all, if it is from FromModel
}

// Only blocks with names, and past this size, are worth compressing.
const compressFrom = 256

// writer gathers the encoded rows of each service.
type writer struct {
	spans, failed uint64                  // of a model
	polls         map[serviceWindow]Value // the spans that its timelines have as requests, and its sums do not

	base       time.Time
	services   map[string]*[tables][]byte
	dimensions map[string]bool    // see Index
	partial    map[string]bool    // the services that Index.Has does not vouch for
	lacking    map[int64]bool     // see addLacking
	packed     [tables]bool       // those that hold blocks already, in place of rows
	spilled    map[*[]byte][]byte // the beginnings of large blocks, by their place in services
}

func newWriter(base time.Time) *writer {
	return &writer{base: base.Truncate(time.Millisecond), services: map[string]*[tables][]byte{}, dimensions: map[string]bool{}, partial: map[string]bool{}, lacking: map[int64]bool{}, spilled: map[*[]byte][]byte{}, polls: map[serviceWindow]Value{}}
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
	w.spill(t, &rows[t])
}

func (w *writer) spill(t Table, rows *[]byte) {
	if len(*rows) >= partBytes {
		w.spilled[rows], *rows = spill(t, w.spilled[rows], *rows)
	}
}

// blockOf returns a table's rows as they are stored.
func blockOf(t Table, rows []byte) []byte {
	switch {
	case len(rows) > compressFrom && compresses(t):
		return compressor.EncodeAll(rows, append(make([]byte, 0, len(rows)*2/3), blockZstd))
	case len(rows) > 0:
		return slices.Concat([]byte{blockPlain}, rows)
	}
	return nil
}

// pack turns the rows of some tables into blocks. Nothing more may be added to those.
func (w *writer) pack(some ...Table) {
	all := slices.Collect(maps.Values(w.services))
	for _, t := range some {
		if !w.packed[t] {
			_ = background.Each(len(all), func(_, i int) error {
				all[i][t] = endBlock(t, w.spilled[&all[i][t]], all[i][t])
				return nil
			})
		}
		w.packed[t] = true
	}
}

// finish returns the file, with some bytes after its blocks.
func (w *writer) finish(after ...[]byte) File {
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
	for i, name := range names {
		if w.partial[name] {
			index = binary.AppendUvarint(index, uint64(i))
		}
	}
	if slices.ContainsFunc(names, hasCredential) {
		index = binary.AppendUvarint(index, uint64(len(names)))
	}
	blocks[0] = format.Wrap(nil, index)
	return File{Data: bytes.Join(append(blocks, after...), nil), IndexBytes: len(blocks[0])}
}

func compareKeys(a, b Key) int {
	if order := strings.Compare(a.Name, b.Name); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Status, b.Status),
		cmp.Compare(a.Marks, b.Marks), cmp.Compare(a.Dimensions, b.Dimensions))
}

// Source is the part of a file that goes into a roll-up.
type Source struct {
	File
	Keep  func(window time.Time) bool
	Model *model.Model // in place of the File, for profiles
}

// RollUp adds up sources into a file whose rows all have the window start.
func RollUp(sources []Source, start time.Time) (File, error) {
	w := newWriter(start)
	indexes, services, err := w.open(sources)
	if err != nil {
		return File{}, err
	}
	for i, x := range indexes {
		if err := sources[i].noteLacking(x, func(time.Time) { w.addLacking(start) }); err != nil {
			return File{}, err
		}
	}
	adder := new(Adder)
	for service := range services {
		short, err := shortfallOf(sources, indexes, service)
		if err != nil {
			return File{}, err
		}
		for _, t := range []Table{Totals, Operations, Calls, Callers, GaveUp, Brief, Rows, Deployments, ExactCalls, ExactCallers} {
			g, err := addUp(sources, indexes, t, service, adder)
			if err != nil {
				return File{}, err
			}
			for _, k := range slices.SortedFunc(maps.Keys(g), compareKeys) {
				g[k].MayBeLow = g[k].MayBeLow || short.touches(t, k)
				w.add(t, service, start, k, g[k])
			}
		}
	}
	return w.finish(), nil
}

// open returns the indexes of some sources and all their services, and takes on their dimensions.
func (w *writer) open(sources []Source) (indexes []*Index, services map[string]bool, _ error) {
	services = map[string]bool{}
	for _, s := range sources {
		x, err := s.index()
		if err != nil {
			return nil, nil, err
		}
		for j := range x.Len() {
			services[x.Service(j)] = true
		}
		for _, key := range x.Dimensions {
			w.dimensions[key] = true
		}
		if indexes = append(indexes, x); len(x.Dimensions) > 0 {
			w.dimensions[span.DimAdded] = true
		}
	}
	return indexes, services, nil
}

// impliedIn returns what the file says of all its rows in a table. In another file, each row must say it.
func (x *Index) impliedIn(t Table) (implied Key) {
	switch t {
	case Rows:
		implied.Dimensions = x.Implied()
	case GaveUp:
		implied.Marks = x.FlagMarks()
	}
	return implied
}

func (k Key) with(implied Key) Key {
	k.Dimensions, k.Marks = k.Dimensions+implied.Dimensions, k.Marks|implied.Marks
	return k
}

// addUp adds the sources' rows of one table and service.
func addUp(sources []Source, indexes []*Index, t Table, service string, adder *Adder) (_ map[Key]*Value, err error) {
	defer adder.Reset()
	byKey, byImplied, g, row := map[Key]*Sum{}, map[Key]map[string]*Sum{}, map[Key]*Value{}, new(Row)
	waiting := 0 // bytes of the rows that adder keeps
	settle := func() (err error) {
		for k, sum := range byKey {
			if g[k], err = adder.Finish(sum); err != nil {
				return err
			}
		}
		adder.Reset()
		waiting = 0
		return nil
	}
	for i, x := range indexes {
		implied := x.impliedIn(t)
		if byImplied[implied] == nil {
			byImplied[implied] = map[string]*Sum{}
		}
		byID := byImplied[implied]
		add := func(r *Row) {
			sum := byID[string(r.ID())]
			if sum == nil {
				k := r.Key().with(implied)
				sum = cmp.Or(byKey[k], new(Sum))
				byKey[k], byID[string(r.ID())] = sum, sum
			}
			adder.Add(sum, r, true)
		}
		err := sources[i].parts(x, t, service)(func(rows []byte) error {
			err := x.Scan(rows, row, sources[i].Keep, add)
			if waiting += len(rows); err == nil && waiting > 4*partBytes {
				return settle()
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return g, settle()
}

// parts is rows for a table whose blocks may be large.
func (f File) parts(x *Index, t Table, service string) Parts {
	i, ok := x.Find(service)
	if !ok {
		return x.Parts(t, nil)
	}
	return x.Parts(t, f.Data[x.Offset(t, i):x.Offset(t, i+1)])
}

func (f File) index() (*Index, error) {
	x, err := ReadIndex(f.Data[:min(f.IndexBytes, len(f.Data))])
	if err == nil && int64(x.offsets[len(x.offsets)-1])+f.Pools+f.Callees+f.Callers != int64(len(f.Data)) {
		err = fmt.Errorf("%w: a sums file's length does not match its index", codec.ErrCorrupt)
	}
	return x, err
}
