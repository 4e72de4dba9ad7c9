package query

import (
	"slices"

	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// keyReader reads one key's values of a service in a model.
type keyReader struct {
	values.Reader
	rows      []*span.Row
	totals    [][2]uint64 // by row: the spans that did not fail, and that did
	key       string
	dimension bool // its values are the rows' own
}

func newKeyReader(r values.Reader, rows []*span.Row, key string, dimension bool) *keyReader {
	k := &keyReader{r, rows, make([][2]uint64, len(rows)), key, dimension}
	if r != nil && key != "" {
		r.Tally(func(row int, status span.Status, p *span.Pair, _ bool, spans float64) {
			if p == nil && row < len(rows) {
				k.totals[row][failed(status)] += uint64(spans)
			}
		})
	}
	return k
}

// ofRow is values.Reader.Counts.
func (k *keyReader) ofRow(i int) (counts []values.Count, exact bool) {
	if counts, exact = k.Counts(i, k.key); !k.dimension {
		return counts, exact
	}
	row, exact := k.rows[i], exact && k.totals[i] != [2]uint64{}
	at := slices.IndexFunc(row.Dimensions, func(p *span.Pair) bool { return p.Key == k.key })
	if at < 0 {
		return nil, exact && !row.Unknown
	}
	counts = []values.Count{{Pair: row.Dimensions[at], Spans: k.totals[i][0]}, {Pair: row.Dimensions[at], Status: span.StatusError, Spans: k.totals[i][1]}}
	return slices.DeleteFunc(counts, func(c values.Count) bool { return c.Spans == 0 }), exact
}

// valueClass is the fewest spans whose values a model counts by themselves.
type valueClass struct {
	row, failed int
	number      int // of its values.Class, or -1 for all such spans of the row
}

// classOf returns that of a row's spans in a window and under a parent.
func (k *keyReader) classOf(row int, status span.Status, window int64, parent *span.Row) valueClass {
	c := valueClass{row, failed(status), -1}
	if t, ok := k.Reader.(*values.Table); ok && !k.dimension {
		c.number = t.Class(row, status, window, values.CallerOf(parent.Op.ServiceHash, parent.Hash))
	}
	return c
}

// ofClass is values.Table.ClassCounts.
func (k *keyReader) ofClass(c valueClass) (counts []values.Count, spans uint64, exact bool) {
	if t, ok := k.Reader.(*values.Table); ok && c.number >= 0 {
		return t.ClassCounts(c.number, k.key)
	}
	counts, exact = k.ofRow(c.row)
	return slices.DeleteFunc(counts, func(n values.Count) bool { return failed(n.Status) != c.failed }), k.totals[c.row][c.failed], exact
}
