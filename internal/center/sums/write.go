package sums

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
)

// File is a whole sums file.
type File struct {
	Data       []byte
	IndexBytes int // how much of Data ReadIndex needs
	// A model's sums end with the callees and then the callers of its split calls, in so many bytes.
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

	contents
	services map[string]*[tables][]byte
	lacking  map[int64]bool     // see addLacking
	packed   [tables]bool       // those that hold blocks already, in place of rows
	spilled  map[*[]byte][]byte // the beginnings of large blocks, by their place in services
}

func newWriter(base time.Time) *writer {
	return &writer{contents: newContents(base), services: map[string]*[tables][]byte{}, lacking: map[int64]bool{}, spilled: map[*[]byte][]byte{}, polls: map[serviceWindow]Value{}}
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

// compressing has the memory in which blocks are made, so that each then takes no more than it needs.
var compressing = sync.Pool{New: func() any { return new([]byte) }}

// blockOf returns a table's rows as they are stored.
func blockOf(t Table, rows []byte) []byte {
	switch {
	case len(rows) > compressFrom && compresses(t):
		buf := compressing.Get().(*[]byte)
		defer compressing.Put(buf)
		*buf = compressorOf(t).EncodeAll(rows, append(reuse.Buffer(*buf), blockZstd))
		return slices.Clone(*buf)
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
	var sizes []byte
	blocks := [][]byte{nil}
	w.addCounts()
	for t := range tables {
		w.pack(t)
		for _, name := range names {
			blocks = append(blocks, w.services[name][t])
			sizes = binary.AppendUvarint(sizes, uint64(len(w.services[name][t])))
		}
	}
	blocks[0] = w.encodeIndex(names, sizes)
	return File{Data: bytes.Join(append(blocks, after...), nil), IndexBytes: len(blocks[0])}
}

func compareKeys(a, b Key) int {
	if order := strings.Compare(a.Name, b.Name); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Status, b.Status),
		cmp.Compare(a.Marks, b.Marks), cmp.Compare(a.Dimensions, b.Dimensions))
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

func (f File) index() (*Index, error) {
	x, err := ReadIndex(f.Data[:min(f.IndexBytes, len(f.Data))])
	if err == nil && x.offset(len(x.offsets)-1)+f.Pools+f.Callees+f.Callers != int64(len(f.Data)) {
		err = fmt.Errorf("%w: a sums file's length does not match its index", codec.ErrCorrupt)
	}
	return x, err
}
