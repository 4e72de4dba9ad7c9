package record

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// Unpacker turns runs into the spans of a span.Batch. It takes many at a time, so that the
// waits for memory overlap. Its zero value is ready. It is not safe for concurrent use.
type Unpacker struct {
	batch   *span.Batch
	catalog uint64 // the batch's Epoch
	epoch   uint64 // changes whenever numbers and templates start anew

	templates []template    // from 1
	byShape   reuse.Numbers // templates, by a hash of the shape and of what the resource gives to rows
	moreTags  []uint8       // those that templates have no room for
	inline    shape
	op        borrowedOp // of inline
	form      []span.Value
	reader    variableReader
	pending   []uint32    // places in the batch's variables
	novelty   [256]uint16 // by a key's tag; see text

	runs   []addedRun
	byCode []*uint32 // by span: where its dictionary keeps its template
	starts []uint32  // by span: its template, or 0
}

// template is a shape in the numbers of a catalog. It fills one cache line.
type template struct {
	op, service uint64
	row, form   uint32
	more        uint32 // its place in Unpacker.moreTags
	variables   uint16
	kind        span.Kind
	facts       uint8                // see below
	tags        [choicesAtOnce]uint8 // of its first variables' keys
}

const (
	templateWide   = wideDigests
	templateFailed = uint8(span.StatusError) // stands for an unset status
)

// numbers has what an Unpacker calls a dictionary's entries, by code. 0 is not known yet.
type numbers struct {
	epoch     uint64
	pairs     []span.Variable
	usual     *usual
	resources []span.Value
	templates []uint32
}

type addedRun struct {
	dict     *Dict
	from, to int // in the batch's Packed
	first    int // in the batch's spans
}

// Bytes is the memory that u holds.
func (u *Unpacker) Bytes() int { return sizeOf(u.templates) * 3 / 2 }

// Add appends a run's spans to a batch. They are blank until Finish.
func (u *Unpacker) Add(b *span.Batch, dict *Dict, data []byte) {
	u.runs = append(u.runs, addedRun{dict: dict, from: len(b.Packed), to: len(b.Packed) + len(data), first: len(b.Spans)})
	b.Packed = append(b.Packed, data...)
	b.Spans = slices.Grow(b.Spans, maxRunSpans)[:len(b.Spans)+int(data[runPrefix-1])]
}

var (
	unpackerEpochs atomic.Uint64
	noTemplate     uint32
)

// Finish fills in the spans that were added.
func (u *Unpacker) Finish(b *span.Batch) {
	if u.batch = b; u.catalog != b.Epoch {
		u.catalog, u.epoch = b.Epoch, unpackerEpochs.Add(1)
		u.byShape.Reset(0)
		u.templates, u.moreTags = reuse.Zeroed(u.templates, 1), u.moreTags[:0]
	}
	u.byCode = u.byCode[:0]
	for _, r := range u.runs {
		if r.dict.epoch != u.epoch {
			r.dict.numbers = numbers{epoch: u.epoch, pairs: make([]span.Variable, 1), usual: new(usual)}
		}
		n := int(b.Packed[r.from+runPrefix-1])
		in := cursor(b.Packed[r.from+runPrefix+n*columnBytes : r.to])
		prefetch.At(r.dict.numbers.resources, int(in.uvarint()))
		for heads := b.Packed[r.from+runPrefix:][:4*n]; len(heads) >= 4; heads = heads[4:] {
			known := &noTemplate
			if code := int(binary.LittleEndian.Uint32(heads) & (1<<headShapeBits - 1)); code < len(r.dict.templates) {
				known = &r.dict.templates[code]
			}
			prefetch.Of(known)
			u.byCode = append(u.byCode, known)
		}
	}
	u.starts = reuse.Resize(u.starts, len(u.byCode))
	for i, known := range u.byCode {
		u.starts[i] = *known
		prefetch.At(u.templates, int(*known))
	}
	clear(u.byCode)
	u.prefetchShapes()
	// A damaged run may lead past its end, by at most one group of variables. It may also ask for a value that no span had before.
	b.Packed = slices.Grow(b.Packed, runSlack)[:len(b.Packed)+runSlack]
	clear(u.reader.last[:])
	starts, first := u.starts, len(b.Variables)
	for i := range u.runs {
		u.reader.mark = span.Variable(i)<<pendingRunShift | pendingMark
		starts = u.unpack(&u.runs[i], starts)
	}
	u.lookUp(b.Variables[first:])
	clear(u.runs)
	if u.runs = u.runs[:0]; cap(b.Packed) > maxPooled {
		u.runs, u.byCode, u.starts, u.pending = nil, nil, nil, nil
	}
}

// newShape is a span whose dictionary has no template for its shape yet.
type newShape struct {
	shape    **shape
	resource **span.Resource
}

// prefetchShapes begins to load what template will need. That is a chain of cache misses for each such span, so it takes a step for all at a time.
func (u *Unpacker) prefetchShapes() {
	var room [32]newShape
	all, starts, data := room[:0], u.starts, u.batch.Packed
	for _, r := range u.runs {
		n := int(data[r.from+runPrefix-1])
		for i, start := range starts[:n] {
			if start != 0 || len(all) == len(room) {
				continue
			}
			code, in := load(data[r.from+runPrefix+4*i:])&(1<<headShapeBits-1), cursor(data[r.from+runPrefix+n*columnBytes:r.to])
			if s := (newShape{r.dict.shapes.place(code), r.dict.resources.place(in.uvarint())}); s.shape != nil && s.resource != nil {
				prefetch.Of(s.shape)
				prefetch.Of(s.resource)
				all = append(all, s)
			}
		}
		starts = starts[n:]
	}
	for _, s := range all {
		prefetch.Of(*s.shape)
		prefetch.Of(*s.resource)
	}
	for _, s := range all {
		if shape, resource := *s.shape, *s.resource; shape != nil && resource != nil {
			u.byShape.Prefetch(shape.hash ^ resource.RowHash())
			prefetch.Of(shape.op)
			prefetch.At(shape.pairs, len(shape.pairs)/2)
			prefetch.At(shape.pairs, len(shape.pairs)-1)
		}
	}
}

const runSlack = 2 * len(variablesRoom{})

// low has the mask of each count of bytes.
var low = func() (masks [16]uint64) {
	for n := range masks {
		masks[n] = 1<<(8*n) - 1
	}
	return masks
}()

// unpack fills in the spans of a run, whose templates are first in starts. It returns the rest of those.
func (u *Unpacker) unpack(r *addedRun, starts []uint32) []uint32 {
	b, data, n := u.batch, u.batch.Packed, int(u.batch.Packed[r.from+runPrefix-1])
	earliest, heads, ids := load(data[r.from:]), data[r.from+runPrefix:], data[r.from+runPrefix+4*n:]
	in := cursor(data[r.from+runPrefix+n*columnBytes : r.to])
	ofResource := in
	resource := u.resource(r.dict, &in)
	at, parent := r.to-len(in), uint64(0)
	for i, start := range starts[:n] {
		head, rest := binary.LittleEndian.Uint32(heads[4*i:]), (*[40]byte)(data[at:])
		where := int(head >> headParentShift)
		near, spelled := load(ids[8*min(uint(i+where-parentHere), uint(n-1)):]), one(where == parentSpelled)
		parent = near&-one(where > parentSame) | parent&-one(where == parentSame) | load(rest[:])&-spelled
		used, size := 8*int(spelled), widthBytes(head>>headEndShift)
		end := earliest + load(rest[used&15:])&low[size]
		used, size = used+size, widthBytes(head>>headDurationShift)
		duration := load(rest[used&31:]) & low[size]
		flags := span.Flags(head >> headFlagShift & 3)
		if used += size; flags == extended {
			b.Contents = reuse.Extend(b.Contents, r.first+i+1)
			flags, b.Contents[r.first+i] = span.Flags(rest[used]), load(rest[used+1:])
			if used += extendedBytes; flags&hasFormer != 0 {
				list, size := readFormer(data[min(at+used, r.to):r.to])
				b.Former[r.first+i], flags, used = list, flags&^hasFormer, used+size
			}
		}
		if at = min(at+used, r.to); start == 0 {
			in = data[at:r.to]
			start = u.template(r.dict, head&(1<<headShapeBits-1), &in, ofResource)
			at = r.to - len(in)
		}

		t, s := &u.templates[start], &b.Spans[r.first+i]
		status, first := span.Status(head>>headStatusShift&3), len(b.Variables)
		s.ID, s.Parent, s.Start, s.End = load(ids[8*i:]), parent, int64(end-duration), int64(end)
		s.Op, s.Service, s.Row, s.Form, s.First = t.op, t.service, t.row, t.form, uint32(first)
		s.Kind, s.Flags = t.kind, flags
		s.Status = min(status|span.Status(t.facts&templateFailed)&-span.Status(one(status == span.StatusUnset)), span.StatusError)

		b.Variables = slices.Grow(b.Variables, 1+int(t.variables)+choicesAtOnce)[:first+1+int(t.variables)]
		b.Variables[first] = span.Numbered(resource)
		if at = u.variables(r, t, first+1, at); n == 1 && head&(1<<headShapeBits-1) == 0 {
			b.Loosen(s) // in an old frame, or one that was set aside, such a shape has all of the span's values
		}
	}
	return starts[n:]
}

// resource reads the reference to a resource.
func (u *Unpacker) resource(d *Dict, in *cursor) span.Value {
	whole, n := *in, &d.numbers
	code := in.uvarint()
	if code < uint64(len(n.resources)) && n.resources[code] != 0 {
		return n.resources[code]
	}
	*in = whole
	value := u.batch.NumberResource(d.resource(in))
	if code != 0 && code <= maxCodes {
		n.resources = reuse.Extend(n.resources, int(code)+1)
		n.resources[code] = value
	}
	return value
}

// template returns the number of a shape's template, which it reads from in if the code is 0.
// A writer uses one code only with resources that give the same to rows.
func (u *Unpacker) template(d *Dict, code uint32, in *cursor, ofResource cursor) uint32 {
	s := &u.inline
	if code == 0 {
		d.readShape(s, in.sized(), u.op.borrow)
	} else if s = d.shapes.get(uint64(code)); s == nil {
		s = unknownShape
	}
	resource := d.resource(&ofResource) // the catalog's may be that of a writer with other dimensions
	var start uint32
	for hash := s.hash ^ resource.RowHash(); ; hash++ {
		if start = u.byShape.Add(hash, uint32(len(u.templates))); int(start) == len(u.templates) || u.templates[start].op == s.op.Hash {
			break
		}
	}
	if int(start) == len(u.templates) {
		if s.op == &u.op.Op {
			s.op = inlineOps.get(u.op.content)
		}
		u.addTemplate(s, resource)
	}
	if code != 0 {
		d.templates = reuse.Extend(d.templates, int(code)+1)
		d.templates[code] = start
	}
	return start
}

func (u *Unpacker) addTemplate(s *shape, resource *span.Resource) {
	resource.PrefetchRowPairs()
	u.batch.PrefetchPairs(s.pairs)
	row, failed := s.derive(resource)
	t := template{op: s.op.Hash, service: s.op.ServiceHash, row: u.batch.NumberRow(row), more: uint32(len(u.moreTags)), kind: s.op.Kind, facts: templateFailed*uint8(one(failed)) | s.row&templateWide}
	u.form = u.form[:0]
	for _, p := range s.pairs {
		if p.Hidden || len(u.form) == span.MaxAttrs {
			continue
		}
		if p.Opaque && t.variables < choicesAtOnce {
			t.tags[t.variables] = keyTagOf(p.KeyHash)
		} else if p.Opaque {
			u.moreTags = append(u.moreTags, keyTagOf(p.KeyHash))
		}
		u.form, t.variables = append(u.form, u.batch.NumberPair(p)), t.variables+uint16(one(p.Opaque))
	}
	t.form = u.batch.AddForm(u.form)
	u.templates = append(reuse.Reserve(u.templates, 1), t)
}

type variablesRoom [256 + 8]byte
