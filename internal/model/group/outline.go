package group

import (
	"encoding/binary"
	"math"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/entropy"
	"tracefold/internal/span"
)

// Append appends the outline for ReadOutline.
func (o *Outline) Append(dst []byte) []byte {
	dst = binary.AppendVarint(dst, o.Window)
	dst = binary.AppendUvarint(dst, uint64(o.Pieces)<<1|uint64(boolInt(o.Fragment)))
	dst = binary.AppendUvarint(dst, uint64(len(o.Paths)))
	for _, p := range o.Paths {
		dst = binary.AppendUvarint(dst, uint64(p.Row)<<2|uint64(p.Status))
		dst = binary.AppendUvarint(binary.AppendVarint(dst, p.Shift), uint64(p.End-p.First))
	}
	return dst
}

// ReadOutline reads what Outline.Append wrote. rows maps its row numbers to new ones plus one, or to 0.
func ReadOutline(r *codec.Reader, rows []uint32) *Outline {
	o := &Outline{Window: r.Varint()}
	v := r.Uvarint()
	o.Pieces, o.Fragment, o.Paths = uint32(v>>1), v&1 == 1, make([]Path, r.Count())
	next := int32(1)
	for i := range o.Paths {
		p := &o.Paths[i]
		label, shift, children := r.Uvarint(), r.Varint(), r.Uvarint()
		if label>>2 >= uint64(len(rows)) || rows[label>>2] == 0 || label&3 == 3 || int32(i) >= next || children > uint64(len(o.Paths))-uint64(next) {
			break
		}
		p.Row = rows[label>>2] - 1
		p.Status = span.Status(label & 3)
		p.Shift = shift
		p.First = next
		p.End = next + int32(children)
		for ; next < p.End; next++ {
			o.Paths[next].Parent = int32(i)
		}
		if i == len(o.Paths)-1 && o.Pieces > 0 {
			o.Paths[0].Parent = -1
			return o
		}
	}
	r.Fail("a bad outline")
	return nil
}

var (
	colGroup  = entropy.NewColumn("paths/groups", 6)
	colSame   = entropy.NewColumn("paths/calls", 2*3*4)
	colCallee = entropy.NewColumn("paths/calls", 8)
	colOp     = entropy.NewColumn("paths/operations", 4)
	colStatus = entropy.NewColumn("paths/status", 3*4*2)
	colKnown  = entropy.NewColumn("paths/rows", 2*2*8)
	colRow    = entropy.NewColumn("paths/rows", 2*8)
	colShift  = entropy.NewColumn("paths/window", 4)
)

// outlineCoder learns which operations each one calls, so that a call costs
// bits only when it differs from the last time.
type outlineCoder struct {
	stream
	ops    []opState
	first  []uint32    // see EncodeOutlines
	ranks  [][2]uint32 // by row, and whether it failed: its place among those met, plus one
	last   Outline
	root   uint32
	loaded uint32 // keeps loads from being optimized away
}

type opState struct {
	callees []callee
	first   int32 // the callee that came first last time, plus one; 0 for none
	status  uint8 // its last status other than an error
	seen    bool
	met     [2][]uint32 // its rows so far, without and with an error
}

type callee struct {
	op   uint32
	next int32 // the callee that followed it last time, plus one; 0 for none
}

// maxSearch bounds the search for a callee. One that is not found is added again.
const maxSearch = 256

func newOutlineCoder(s stream, first []uint32) *outlineCoder {
	return &outlineCoder{stream: s, ops: make([]opState, len(first)-1), first: first, ranks: make([][2]uint32, first[len(first)-1])}
}

// EncodeOutlines writes outlines. first has the number of each operation's first row, and then the number of rows.
func EncodeOutlines(w *entropy.Writer, outlines []*Outline, first []uint32) {
	c, ops := newOutlineCoder(stream{entropy.Stream{W: w}}, first), make([]uint32, 0, first[len(first)-1])
	for op := range uint32(len(first) - 1) {
		ops = append(ops, slices.Repeat([]uint32{op}, int(first[op+1]-first[op]))...)
	}
	w.Count(colGroup, len(outlines))
	for _, o := range outlines {
		for i := range o.Paths {
			o.Paths[i].Operation = ops[o.Paths[i].Row]
		}
		c.warm(o)
		c.outline(o)
	}
}

// warm loads what writing an outline will need. In these short loops the cache misses overlap.
func (c *outlineCoder) warm(o *Outline) {
	for _, p := range o.Paths {
		c.loaded += c.first[p.Operation] + c.ranks[p.Row][0] + uint32(c.ops[p.Operation].first) + uint32(len(c.ops[p.Operation].met[1]))
	}
	for _, p := range o.Paths {
		if callees := c.ops[p.Operation].callees; len(callees) > 0 {
			c.loaded += callees[0].op
		}
	}
}

// DecodeOutlines reads what EncodeOutlines wrote.
func DecodeOutlines(r *entropy.Reader, first []uint32) ([]*Outline, error) {
	c := newOutlineCoder(stream{entropy.Stream{R: r}}, first)
	var outlines []*Outline
	scratch := make([]Path, 1)
	for n := r.Count(colGroup); len(outlines) < n && c.Check(len(c.ops) > 0, "paths without operations"); {
		o := &Outline{Paths: append(scratch[:0], Path{Parent: -1})}
		c.outline(o)
		scratch, o.Paths = o.Paths, slices.Clone(o.Paths)
		outlines = append(outlines, o)
	}
	return outlines, r.Err()
}

func (c *outlineCoder) outline(o *Outline) {
	top := &o.Paths[0]
	o.Window = c.last.Window + c.Int(colGroup.In(1), o.Window-c.last.Window)
	o.Fragment = c.Bool(colGroup.In(2+boolInt(c.last.Fragment)), o.Fragment)
	o.Pieces = 1 + uint32(c.Below(colGroup.In(4), int(o.Pieces)-1, math.MaxInt32))
	top.Operation = c.near(colGroup.In(5), top.Operation, c.root)
	top.Status = span.Status(c.Below(colStatus.In(3*4*2-1), int(top.Status), 3))
	c.row(top, nil)
	c.last, c.root = *o, top.Operation
	for p, next := int32(0), int32(1); int(p) < len(o.Paths) && !c.Failed(); p++ {
		c.children(o, p, next)
		next = o.Paths[p].End
	}
}

// near codes an operation by its distance from another. Operations are numbered service by service.
func (c *outlineCoder) near(col entropy.Column, op, from uint32) uint32 {
	v := int64(from) + c.Int(col, int64(op)-int64(from))
	if !c.Check(v >= 0 && v < int64(len(c.ops)), "an unknown operation") {
		return 0
	}
	return uint32(v)
}

func (c *outlineCoder) children(o *Outline, p, first int32) {
	parent := o.Paths[p]
	state, previous := &c.ops[parent.Operation], int32(-1)
	context := 4 * (2*int(parent.Status) + boolInt(state.seen))
	for at := first; !c.Failed(); at++ {
		var child Path
		chosen := int32(0) // plus one; 0 ends the list
		if !c.Reading() && at < parent.End {
			child = o.Paths[at]
			chosen = state.find(child.Operation, previous) + 1
		}
		expected := &state.first
		if previous >= 0 {
			expected = &state.callees[previous].next
		}
		if chosen = c.choose(context+2*boolInt(previous < 0), expected, chosen, previous, len(state.callees)); chosen == 0 {
			o.Paths[p].First, o.Paths[p].End, state.seen = first, at, true
			return
		}
		if int(chosen) > len(state.callees) {
			child.Operation = c.near(colOp.In(boolInt(previous >= 0)), child.Operation, parent.Operation)
			state.callees = append(state.callees, callee{op: child.Operation})
		}
		child.Operation, child.Parent = state.callees[chosen-1].op, p
		c.variant(&child, &parent, chosen-1 == previous)
		if chosen-1 == previous {
			c.row(&child, &o.Paths[at-1])
		} else {
			c.row(&child, nil)
		}
		previous = chosen - 1
		if c.Reading() {
			o.Paths = append(o.Paths, child)
		}
	}
}

// find returns the place of an operation among the callees, or their number.
func (s *opState) find(op uint32, from int32) int32 {
	n := int32(len(s.callees))
	for i := range min(n, maxSearch) {
		if at := (max(from, 0) + i) % n; s.callees[at].op == op {
			return at
		}
	}
	return n
}

// choose codes the next callee plus one: the expected one, none, a new one, the same again, or another.
func (c *outlineCoder) choose(context int, expected *int32, chosen, previous int32, known int) int32 {
	if c.Bool(colSame.In(context+boolInt(*expected == 0)), chosen == *expected) {
		return *expected
	}
	special := [...]int32{int32(known) + 1, previous + 1, 0}
	symbol := slices.Index(special[:], chosen)
	if symbol < 0 {
		symbol = len(special) + int(chosen) - 1
	}
	symbol = c.Below(colCallee.In(2*min(known, 3)+boolInt(*expected == 0)), symbol, len(special)+known)
	chosen = int32(symbol - len(special) + 1)
	if symbol < len(special) {
		chosen = special[symbol]
	}
	if chosen != 0 && chosen != previous+1 {
		*expected = chosen
	}
	return chosen
}

// variant codes a path's status and window. again means that the sibling before has the same operation.
func (c *outlineCoder) variant(child, parent *Path, again bool) {
	op := &c.ops[child.Operation]
	context := 4*int(parent.Status) + 2*int(op.status) + boolInt(again)
	if child.Status = span.Status(c.Below(colStatus.In(context), int(child.Status), 3)); child.Status != span.StatusError {
		op.status = uint8(child.Status)
	}
	child.Shift = c.Int(colShift.In(2*boolInt(parent.Shift != 0)+boolInt(again && child.Status != span.StatusError)), child.Shift)
}

// row codes which of its operation's rows a path has: one that was met before, or a new one.
// before is the sibling before it, if that has the same operation.
func (c *outlineCoder) row(p, before *Path) {
	first, failed := c.first[p.Operation], boolInt(p.Status == span.StatusError)
	rows, met := int(c.first[p.Operation+1]-first), &c.ops[p.Operation].met[failed]
	if rows == 1 {
		p.Row = first
		return
	}
	rank := 0
	if !c.Reading() {
		rank = int(c.ranks[p.Row][failed])
	}
	// Ranks count on from the sibling's, and then start again from 0, which stands for a new row.
	from, n := 0, len(*met)+1
	if before != nil && before.Status == p.Status {
		from = int(c.ranks[before.Row][failed])
	}
	rank = (from + c.Below(colKnown.In(4*min(log2(uint32(n))-1, 7)+2*failed+boolInt(from > 0)), (rank-from+n)%n, n)) % n
	if rank > 0 {
		if c.Reading() {
			p.Row = (*met)[rank-1]
		}
		return
	}
	p.Row = first + uint32(c.Below(colRow.In(2*min(log2(uint32(rows-1))-1, 7)+failed), int(p.Row-first), rows))
	*met = append(*met, p.Row)
	c.ranks[p.Row][failed] = uint32(len(*met))
}
