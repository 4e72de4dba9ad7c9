package sums

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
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
}

// Only blocks of operations past this size are worth compressing.
const compressFrom = 256

// writer gathers the encoded rows of each service.
type writer struct {
	base     time.Time
	services map[string]*[tables][]byte
}

func newWriter(base time.Time) *writer {
	return &writer{base: base.Truncate(time.Millisecond), services: map[string]*[tables][]byte{}}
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

func (w *writer) addCall(caller, callee string, window time.Time, v *Value) {
	w.add(Calls, caller, window, Key{Name: callee}, v)
	w.add(Callers, callee, window, Key{Name: caller}, v)
}

func (w *writer) finish() File {
	names := slices.Sorted(maps.Keys(w.services))
	index := binary.AppendUvarint(binary.AppendVarint(nil, w.base.UnixMilli()), uint64(len(names)))
	for _, name := range names {
		index = codec.AppendBytes(index, name)
	}
	var blocks []byte
	for t := range tables {
		for _, name := range names {
			start := len(blocks)
			switch rows := w.services[name][t]; {
			case t == Operations && len(rows) > compressFrom:
				blocks = compressor.EncodeAll(rows, append(blocks, blockZstd))
			case len(rows) > 0:
				blocks = append(append(blocks, blockPlain), rows...)
			}
			index = binary.AppendUvarint(index, uint64(len(blocks)-start))
		}
	}
	index = format.Wrap(nil, index)
	return File{Data: append(index, blocks...), IndexBytes: len(index)}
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
	return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Status, b.Status))
}

// FromModel makes the sums of the model of the window at start, and in the same pass its guide.
func FromModel(m *model.Model, start time.Time) (_ File, guide []byte, _ error) {
	w, totals := newWriter(start), group{}
	var edges []model.Edge
	var service string
	var window time.Time
	var ends model.Ends
	peers, peerCalls := sync.OnceValues(m.Peers), group{}
	go background.InTurn(func() { _, _ = peers() }) // beside the tally; it is checked below
	flush := func() {
		brief := group{}
		for k, v := range totals {
			brief.add(Key{Kind: BriefKind(k.Kind)}, v)
		}
		brief.flush(w, Brief, service, window)
		totals.flush(w, Totals, service, window)
		for _, k := range slices.SortedFunc(maps.Keys(peerCalls), compareKeys) {
			w.add(Callers, k.Name, window, Key{Name: service, Kind: k.Kind}, peerCalls[k])
		}
		peerCalls.flush(w, Calls, service, window)
	}
	guide, err := m.Tally(func(s model.Sum) {
		if s.Op.Service != service || !s.Window.Equal(window) {
			flush()
			service, window = s.Op.Service, s.Window
		}
		v := Value{Count: s.Count, Durations: s.Durations, Error: s.Error, Coarsened: s.Coarsened, MayBeLow: s.MayBeLow}
		if s.Status == span.StatusError {
			v.Errors = s.Count
		}
		w.add(Operations, service, window, Key{s.Op.Name, s.Op.Kind, s.Status}, &v)
		v.MayBeLow = false // folding keeps a service's totals exact
		totals.add(Key{Kind: s.Op.Kind, Status: s.Status}, &v)
		if known, _ := peers(); known[s.Op.Hash].Kind != 0 {
			peerCalls.add(Key{Name: known[s.Op.Hash].Name, Kind: span.Kind(known[s.Op.Hash].Kind)}, &v)
		}
	}, func(e model.Edge) { edges = append(edges, e) }, &ends)
	if _, peersErr := peers(); err != nil || peersErr != nil {
		return File{}, nil, cmp.Or(err, peersErr)
	}
	flush()
	for _, held := range m.Summary().Windows {
		for _, c := range held.Coarsened {
			for _, what := range c.GaveUp {
				w.add(GaveUp, c.Service, held.Start, Key{Name: what}, &Value{Error: c.Error, Coarsened: true})
			}
		}
	}
	var f File
	var callees, callers []byte
	_ = background.All(func() error {
		for _, e := range edges {
			w.addCall(e.Caller, e.Callee, e.Window, &Value{Count: e.Count, Errors: e.Errors, Durations: e.Durations})
		}
		f = w.finish()
		return nil
	}, func() error {
		callees, callers = encodeCallees(ends.Callees, start), encodeCallers(ends.Callers)
		return nil
	})
	f.Data = slices.Concat(f.Data, callees, callers)
	f.Callees = int64(len(callees))
	f.Callers = int64(len(callers))
	return f, guide, nil
}

// Source is the part of a file that goes into a roll-up.
type Source struct {
	File
	Keep  func(window time.Time) bool
	Model *model.Model // in place of the File, for profiles
}

// RollUp adds up sources into a file whose rows all have the window start.
func RollUp(sources []Source, start time.Time) (File, error) {
	indexes := make([]*Index, len(sources))
	services := map[string]bool{}
	for i, s := range sources {
		x, err := s.index()
		if err != nil {
			return File{}, err
		}
		for j := range x.Len() {
			services[x.Service(j)] = true
		}
		indexes[i] = x
	}
	w, adder := newWriter(start), new(Adder)
	for service := range services {
		for t := range Profiles {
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
	byKey, g, row := map[Key]*Sum{}, group{}, new(Row)
	for i, x := range indexes {
		j, ok := x.Find(service)
		if !ok {
			continue
		}
		rows, err := Rows(sources[i].Data[x.Offset(t, j):x.Offset(t, j+1)])
		if err != nil {
			return nil, err
		}
		err = x.Scan(rows, row, sources[i].Keep, func(r *Row) {
			sum := byKey[Key{string(r.Name), r.Kind, r.Status}]
			if sum == nil {
				sum = new(Sum)
				byKey[Key{string(r.Name), r.Kind, r.Status}] = sum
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
	if err == nil && x.Offset(tables-1, x.Len())+f.Callees+f.Callers != int64(len(f.Data)) {
		err = fmt.Errorf("%w: a sums file's length does not match its index", codec.ErrCorrupt)
	}
	return x, err
}
