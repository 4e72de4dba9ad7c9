package names

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/text"
	"tracefold/internal/span"
)

// Stored is a service's rows as a file holds them.
type Stored struct {
	Ops, Rows int
	// The texts of its names, and of its dimensions' values. Each value follows its key's length and its key.
	Names, Values []byte
	kinds         []byte // half a byte for each operation
	block         []byte // each operation's loss and rows
	old           bool   // each operation is one row, whose dimensions are unknown
}

// sameName marks an operation that has the name of the one before it.
const sameName = 8

// A row's value of a dimension is one of these, or listed plus its place among the key's values.
const (
	absent    = iota
	firstWord // of the operation's name, as a method often is
	otherWords
	listed
)

const keyContexts = 12

var (
	colRows    = entropy.NewColumn("rows", Kinds)
	colLoss    = entropy.NewColumn("rows", 1)
	colUnknown = entropy.NewColumn("rows", 1)
	colFirst   = entropy.NewColumn("rows", keyContexts*Kinds)
	colChanged = entropy.NewColumn("rows", keyContexts*4)
	colValue   = entropy.NewColumn("rows", keyContexts)
	colStep    = entropy.NewColumn("rows", 1)
)

// column is a service's values of one dimension.
type column struct {
	key    string
	values []string // sorted
	last   int      // the code of the row before
}

// fewValues is how many of a column's values are coded as they are. More are coded as steps.
const fewValues = 32

func keyContext(k int) int { return min(k, keyContexts-1) }

// words are the two parts of a name.
type words struct{ first, others string }

func wordsOf(name string) (w words) {
	w.first, w.others, _ = strings.Cut(name, " ")
	return w
}

// code returns firstWord or otherWords if a value is that part, or else listed.
func (w words) code(value string) int {
	switch value {
	case w.first:
		return firstWord
	case w.others:
		return otherWords
	}
	return listed
}

// rowWriter has the columns of a service's rows.
type rowWriter struct {
	*entropy.Writer
	columns []column
	pairs   []codedPair
	places  reuse.Numbers // in pairs, plus one
}

type codedPair struct {
	*span.Pair
	column, code int // code is absent if it is only ever a part of its operation's name
}

func newRowWriter(rows []Counted) *rowWriter {
	w := &rowWriter{}
	w.places.Reset(len(rows) / 2)
	for _, row := range rows {
		name := wordsOf(row.Op.Name)
		for _, p := range row.Dimensions {
			at := int(w.places.Add(p.Hash, uint32(len(w.pairs))+1)) - 1
			if at == len(w.pairs) {
				w.pairs = append(w.pairs, codedPair{Pair: p})
			}
			if name.code(p.Value) == listed {
				w.pairs[at].code = listed
			}
		}
	}
	sorted := make([]*codedPair, len(w.pairs))
	for i := range sorted {
		sorted[i] = &w.pairs[i]
	}
	slices.SortFunc(sorted, func(a, b *codedPair) int { return comparePairs(a.Pair, b.Pair) })
	for _, p := range sorted {
		if n := len(w.columns); n == 0 || w.columns[n-1].key != p.Key {
			w.columns = append(w.columns, column{key: p.Key})
		}
		if p.column = len(w.columns) - 1; p.code == listed {
			c := &w.columns[p.column]
			p.code, c.values = listed+len(c.values), append(c.values, p.Value)
		}
	}
	return w
}

// Store encodes the rows.
func (f *Folded) Store() *Stored {
	s, w := &Stored{Rows: len(f.Rows())}, newRowWriter(f.Rows())
	var values []string
	for _, c := range w.columns {
		key := string(codec.AppendBytes(nil, c.key))
		values = append(values, key)
		for _, value := range c.values {
			values = append(values, key+value)
		}
	}
	s.Values, s.block = text.Append(nil, values), entropy.Block(func(block *entropy.Writer) {
		w.Writer = block
		f.storeRows(w, s)
	})
	return s
}

func (f *Folded) storeRows(w *rowWriter, s *Stored) {
	var names []string
	for rows := f.Rows(); len(rows) > 0; s.Ops++ {
		op, n := rows[0].Op, 1
		for n < len(rows) && rows[n].Op.Hash == op.Hash {
			n++
		}
		same := len(names) > 0 && names[len(names)-1] == op.Name
		if !same {
			names = append(names, op.Name)
		}
		if s.Ops%2 == 0 {
			s.kinds = append(s.kinds, 0)
		}
		s.kinds[s.Ops/2] |= (byte(op.Kind) | sameName*bit(same)) << (s.Ops % 2 * 4)
		w.Count(colRows.In(int(op.Kind)), n-1)
		w.Uint(colLoss, uint64(f.Loss(op)))
		for i, row := range rows[:n] {
			w.row(row.Row, i == 0)
		}
		rows = rows[n:]
	}
	s.Names = text.Append(nil, names)
}

func (w *rowWriter) row(row *span.Row, first bool) {
	w.Bool(colUnknown, row.Unknown)
	rest, name, changed := row.Dimensions, wordsOf(row.Op.Name), false
	for k := range w.columns {
		c, code := &w.columns[k], absent
		if len(rest) > 0 {
			if p := &w.pairs[w.places.Find(rest[0].Hash)-1]; p.column == k {
				if code, rest = name.code(p.Value), rest[1:]; code == listed {
					code = p.code
				}
			}
		}
		if !first {
			w.Bool(c.changes(k, changed), code != c.last)
		}
		switch {
		case first:
			w.Uint(colFirst.In(keyContext(k)*Kinds+int(row.Op.Kind)), uint64(code))
		case code == c.last:
			continue
		case len(c.values) > fewValues:
			w.Int(colStep, int64(code-c.last))
		default:
			w.Uint(colValue.In(k), uint64(code))
		}
		c.last, changed = code, true
	}
}

// changes is the column that says whether a value differs from the row before's, given whether an earlier one did.
func (c *column) changes(k int, changed bool) entropy.Column {
	return colChanged.In(4*keyContext(k) + int(2*bit(changed)+bit(c.last == absent)))
}

// Append appends the rows for ReadStored.
func (s *Stored) Append(dst []byte) []byte {
	dst = append(binary.AppendUvarint(codec.AppendBytes(dst, s.Names), uint64(s.Ops)), s.kinds...)
	if s.old {
		return dst
	}
	return codec.AppendBytes(binary.AppendUvarint(codec.AppendBytes(dst, s.Values), uint64(s.Rows-s.Ops)), s.block)
}

// Bytes is about what Append adds.
func (s *Stored) Bytes() int { return len(s.Names) + len(s.kinds) + len(s.Values) + len(s.block) + 6 }

// ReadStored reads what Append wrote, or if old is set, what a model of version 2 has. The result aliases r's bytes.
func ReadStored(r *codec.Reader, old bool) Stored {
	s := Stored{Names: r.Bytes(), old: old}
	s.Ops = int(min(r.Uvarint(), uint64(2*r.Len()+1)))
	s.Rows, s.kinds = s.Ops, r.Take((s.Ops+1)/2)
	if !old {
		s.Values = r.Bytes()
		s.Rows += int(min(r.Uvarint(), 1<<30))
		s.block = r.Bytes()
	}
	return s
}

// Decode returns the rows, and the loss of each one's operation. It adds the block's bytes to usage, which may be nil.
func (s *Stored) Decode(service string, usage entropy.Usage) (rows []*span.Row, losses []Loss, _ error) {
	names, err := text.Decode(s.Names)
	if err != nil {
		return nil, nil, err
	}
	d, err := newRowReader(s, usage)
	if d != nil {
		defer d.Release()
	}
	for i, name := 0, -1; i < s.Ops && err == nil; i++ {
		kind := s.kinds[i/2] >> (i % 2 * 4) & 15
		if name += int(bit(kind < sameName)); name < 0 || name >= len(names) || int(kind%sameName) >= Kinds {
			return nil, nil, fmt.Errorf("%w: a bad operation", codec.ErrCorrupt)
		}
		op := span.NewOp(service, names[name], span.Kind(kind%sameName))
		if s.old {
			rows, losses = append(rows, span.NewUnknownRow(op, nil)), append(losses, 0)
			continue
		}
		n, loss := 1+d.Count(colRows.In(int(op.Kind))), Loss(d.Uint(colLoss))
		for j := 0; j < n && d.Err() == nil; j++ {
			rows, losses = append(rows, d.row(op, j == 0)), append(losses, loss)
		}
		err = d.Err()
	}
	if err == nil && len(rows) != s.Rows {
		err = fmt.Errorf("%w: rows that do not match their number", codec.ErrCorrupt)
	}
	return rows, losses, err
}

type rowReader struct {
	*entropy.Reader
	columns []column
	pairs   [][]*span.Pair // by column and code, once they are used
	found   []*span.Pair
}

func newRowReader(s *Stored, usage entropy.Usage) (*rowReader, error) {
	if s.old {
		return nil, nil
	}
	d := &rowReader{Reader: entropy.Borrow(s.block)}
	d.Measure(usage)
	values, err := text.Decode(s.Values)
	key := ""
	for _, value := range values {
		if rest, ok := strings.CutPrefix(value, key); ok && key != "" {
			c := &d.columns[len(d.columns)-1]
			c.values = append(c.values, rest)
		} else {
			key, d.columns = value, append(d.columns, column{key: codec.NewReader([]byte(value)).Text()})
		}
	}
	for _, c := range d.columns {
		d.pairs = append(d.pairs, make([]*span.Pair, listed+len(c.values)))
	}
	return d, err
}

func (d *rowReader) row(op *span.Op, first bool) *span.Row {
	unknown, changed := d.Bool(colUnknown), false
	d.found = d.found[:0]
	for k := range d.columns {
		c := &d.columns[k]
		switch {
		case first:
			c.last, changed = d.Below(colFirst.In(keyContext(k)*Kinds+int(op.Kind)), len(d.pairs[k])), true
		case !d.Bool(c.changes(k, changed)):
		case len(c.values) > fewValues:
			c.last, changed = c.last+int(d.Int(colStep)), true
		default:
			c.last, changed = d.Below(colValue.In(k), len(d.pairs[k])), true
		}
		if c.last < 0 || c.last >= len(d.pairs[k]) {
			d.Fail("an unknown value")
		} else if c.last != absent {
			d.found = append(d.found, d.pair(k, op))
		}
	}
	if unknown || slices.ContainsFunc(d.found, isUnknown) {
		row := span.NewUnknownRow(op, slices.Clone(d.found))
		row.Dimensions = slices.DeleteFunc(row.Dimensions, isUnknown) // they stay in the hash, as a model's rows must differ
		return row
	}
	return span.NewRow(op, slices.Clone(d.found))
}

// pair returns a column's last value.
func (d *rowReader) pair(k int, op *span.Op) *span.Pair {
	c := &d.columns[k]
	value, others, _ := strings.Cut(op.Name, " ")
	if c.last == otherWords {
		value = others
	} else if c.last >= listed {
		value = c.values[c.last-listed]
	}
	if p := d.pairs[k][c.last]; p == nil || p.Value != value {
		d.pairs[k][c.last] = span.NewPair(c.key, span.TypeString, value)
	}
	return d.pairs[k][c.last]
}
