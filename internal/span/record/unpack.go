package record

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// Unpacker turns runs into the spans of a span.Batch. It takes many at a time, so that the
// waits for memory overlap. Its zero value is ready. It is not safe for concurrent use.
type Unpacker struct {
	batch   *span.Batch
	catalog uint64 // the batch's Epoch
	epoch   uint64 // changes whenever numbers and templates start anew

	templates []span.Value
	byShape   reuse.Numbers // where a template starts, by a hash of the shape and of what the resource gives to rows
	inline    shape
	last      [256]variable // by a key's tag

	runs   []addedRun
	data   []byte
	starts []uint32   // by span: of its template, or 0
	loaded span.Value // keeps early loads from being optimised away
}

// A template is a shape in the numbers of a catalog: these fields, a Value for each attribute,
// and then each variable's place among those, with its key's tag above 16 bits.
const (
	templateRow     = iota
	templateOp      // 2 fields
	_               //
	templateService // 2 fields
	_               //
	templateCounts  // of attributes, and above 16 bits of variables
	templateFacts   // the span.Kind, and above 8 bits the span.Status that stands for an unset one
	templateFields

	mostTemplateFields = 32 << 20
)

// numbers has what an Unpacker calls a dictionary's entries, by code. 0 is not known yet.
type numbers struct {
	epoch     uint64
	pairs     []span.Value
	resources []span.Value
	templates []uint32
}

type addedRun struct {
	dict     *Dict
	from, to int // in data
	first    int // in the batch's spans
}

type variable struct {
	value  span.Value
	digest uint64
}

// Bytes is the memory that u holds.
func (u *Unpacker) Bytes() int { return sizeOf(u.templates)*3/2 + cap(u.data) }

// Add appends a run's spans to a batch. They are blank until Finish.
func (u *Unpacker) Add(b *span.Batch, dict *Dict, data []byte) {
	u.runs = append(u.runs, addedRun{dict, len(u.data), len(u.data) + len(data), len(b.Spans)})
	u.data = append(u.data, data...)
	b.Spans = slices.Grow(b.Spans, maxRunSpans)[:len(b.Spans)+int(data[runPrefix-1])]
}

var unpackerEpochs atomic.Uint64

// Finish fills in the spans that were added.
func (u *Unpacker) Finish(b *span.Batch) {
	if u.batch = b; u.catalog != b.Epoch || len(u.templates) > mostTemplateFields {
		u.catalog, u.epoch = b.Epoch, unpackerEpochs.Add(1)
		u.byShape.Reset(0)
		u.templates = reuse.Zeroed(u.templates, templateFields)
		for i := range u.last { // only a damaged run reads these
			u.last[i].value = b.NumberPair(unknownPairs[0])
		}
	}
	u.starts = u.starts[:0]
	for _, r := range u.runs {
		if r.dict.epoch != u.epoch {
			r.dict.numbers = numbers{epoch: u.epoch, pairs: []span.Value{b.NumberPair(unknownPairs[0])}}
		}
		heads, templates := u.data[r.from+runPrefix:][:4*int(u.data[r.from+runPrefix-1])], r.dict.templates
		for ; len(heads) >= 4; heads = heads[4:] {
			var start uint32
			if code := int(binary.LittleEndian.Uint32(heads) & (1<<headShapeBits - 1)); code < len(templates) {
				start = templates[code]
			}
			u.starts = append(u.starts, start)
		}
	}
	end := uint32(len(u.templates) - 1)
	for _, start := range u.starts {
		u.loaded += u.templates[start] + u.templates[min(start+15, end)] + u.templates[min(start+30, end)]
	}
	// A damaged run may lead past its end, by at most one group of variables.
	u.data = reuse.Resize(slices.Grow(u.data, runSlack), len(u.data)+runSlack)
	starts := u.starts
	for i := range u.runs {
		starts = u.unpack(&u.runs[i], starts)
	}
	clear(u.runs)
	if u.runs, u.data = u.runs[:0], u.data[:0]; cap(u.data) > maxPooled {
		u.runs, u.data, u.starts = nil, nil, nil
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
	b, data, n := u.batch, u.data, int(u.data[r.from+runPrefix-1])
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
		if at = min(at+used+size, r.to); start == 0 {
			in = data[at:r.to]
			start = u.template(r.dict, head&(1<<headShapeBits-1), &in, ofResource)
			at = r.to - len(in)
		}

		t, s := (*[templateFields]span.Value)(u.templates[start:]), &b.Spans[r.first+i]
		status, attrs := span.Status(head>>headStatusShift&3), int(uint16(t[templateCounts]))
		s.ID, s.Parent, s.Start, s.End = load(ids[8*i:]), parent, int64(end-duration), int64(end)
		s.Op, s.Service = uint64(t[templateOp])|uint64(t[templateOp+1])<<32, uint64(t[templateService])|uint64(t[templateService+1])<<32
		s.Row, s.First, s.Values = uint32(t[templateRow]), uint32(len(b.Values)), uint16(1+attrs)
		s.Kind, s.Flags = span.Kind(t[templateFacts]), span.Flags(head>>headFlagShift&3)
		s.Status = min(status|span.Status(t[templateFacts]>>8)&-span.Status(one(status == span.StatusUnset)), span.StatusError)

		values := u.templates[int(start)+templateFields:]
		b.Values = append(append(slices.Grow(b.Values, 1+len(spanValues{})), resource), values[:attrs]...)
		for variables := values[attrs:][:t[templateCounts]>>16]; len(variables) > 0; {
			some := variables[:min(len(variables), choicesAtOnce)]
			at, variables = min(u.variables(r, int(s.First)+1, some, at), r.to), variables[len(some):]
		}
	}
	return starts[n:]
}

// variables reads up to choicesAtOnce variables into the span whose attributes are last in
// the batch's Values, from first on, and appends their digests. It returns where they end.
func (u *Unpacker) variables(r *addedRun, first int, variables []span.Value, at int) int {
	b := u.batch
	v := variableReader{choices: load(u.data[at:]), digests: uint(len(b.Values) - first)}
	at += (len(variables) + 3) / 4
	for values := (*spanValues)(b.Values[first:cap(b.Values)]); ; variables = variables[1:] {
		var used int
		variables, used = v.read(u, (*variablesRoom)(u.data[at:]), r.dict.numbers.pairs, variables, values)
		if at += used; len(variables) == 0 {
			b.Values = b.Values[:first+int(v.digests)]
			return at
		}
		size, place := choiceBytes(uint(v.choices)), &values[uint16(variables[0])]
		*place, at = u.pair(r, load(u.data[at:])&low[size], *place, at+size)
		u.last[uint8(variables[0]>>16)], v.choices = variable{value: *place}, v.choices>>2
	}
}

// spanValues is room for a span's attributes, and then their digests.
type spanValues [4 * span.MaxAttrs]span.Value

type variableReader struct {
	choices uint64
	digests uint // where the next goes
}

// read reads variables, without a branch, until one has a code that pairs lacks. It returns those that are left, and the bytes that it used.
//
//go:noinline
func (v *variableReader) read(u *Unpacker, in *variablesRoom, pairs, variables []span.Value, values *spanValues) (left []span.Value, used int) {
	const places = uint(len(values)) - 1
	for i, at := range variables {
		how := &readings[v.choices&3]
		x := load(in[uint8(used):])
		code := x & how.code
		if code >= uint64(len(pairs)) || pairs[code] == 0 {
			return variables[i:], used
		}
		place, last := &values[uint(at)&places], &u.last[uint8(at>>16)]
		value, digest := pairs[code]&span.Value(how.coded)|*place&span.Value(how.digest)|last.value&span.Value(how.same), x&how.digest|last.digest&how.same
		*place, last.value, last.digest = value, value, digest
		values[v.digests&places], values[(v.digests+1)&places] = span.Value(digest), span.Value(digest>>32)
		v.choices, v.digests, used = v.choices>>2, v.digests+2*uint(one(value.Opaque())), used+how.size
	}
	return nil, used
}

// readings has masks that pick out what each choice takes.
var readings = [4]struct {
	code, coded, digest, same uint64
	size                      int
}{
	choiceSame:   {same: 1<<64 - 1},
	choiceShort:  {code: 1<<16 - 1, coded: 1<<64 - 1, size: choiceBytes(choiceShort)},
	choiceDigest: {digest: 1<<span.DigestBits - 1, size: choiceBytes(choiceDigest)},
	choiceLong:   {code: 1<<24 - 1, coded: 1<<64 - 1, size: choiceBytes(choiceLong)},
}

// pair numbers a variable that is inline at a place in the data, or is the first with its code. It returns where that ends.
func (u *Unpacker) pair(r *addedRun, code uint64, key span.Value, at int) (span.Value, int) {
	if code == inlineCode {
		in := cursor(u.data[min(at, r.to):r.to])
		value := u.batch.NumberText(key, in.sized())
		return value, r.to - len(in)
	}
	code = min(code, maxCodes)
	p, n := r.dict.pairs[kindPair].get(code), &r.dict.numbers
	if p == nil || p.Opaque {
		p = unknownPairs[0]
	}
	n.pairs = reuse.Extend(n.pairs, int(code)+1)
	n.pairs[code] = u.batch.NumberPair(p)
	return n.pairs[code], at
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

// template returns where the template of a shape starts, which it reads from in if the code is 0.
// A writer uses one code only with resources that give the same to rows.
func (u *Unpacker) template(d *Dict, code uint32, in *cursor, ofResource cursor) uint32 {
	s := &u.inline
	if code == 0 {
		d.readShape(s, in.sized())
	} else if s = d.shapes.get(uint64(code)); s == nil {
		s = unknownShape
	}
	resource := d.resource(&ofResource) // the catalog's may be that of a writer with other dimensions
	start := u.byShape.Add(s.hash^resource.RowHash(), uint32(len(u.templates)))
	if int(start) == len(u.templates) {
		u.addTemplate(s, resource)
	}
	if code != 0 {
		d.templates = reuse.Extend(d.templates, int(code)+1)
		d.templates[code] = start
	}
	return start
}

func (u *Unpacker) addTemplate(s *shape, resource *span.Resource) {
	row, failed := s.derive(resource)
	start := len(u.templates)
	u.templates = append(u.templates, []span.Value{
		templateRow: span.Value(u.batch.NumberRow(row)),
		templateOp:  span.Value(s.op.Hash), span.Value(s.op.Hash >> 32),
		templateService: span.Value(s.op.ServiceHash), span.Value(s.op.ServiceHash >> 32),
		templateFacts: span.Value(s.op.Kind) | span.Value(one(failed))*span.Value(span.StatusError)<<8,
	}...)
	variables, attrs := make([]span.Value, 0, 64), span.Value(0)
	for _, p := range s.pairs {
		if p.Hidden || attrs == span.MaxAttrs {
			continue
		}
		if p.Opaque {
			variables = append(variables, attrs|span.Value(keyTagOf(p.KeyHash))<<16)
		}
		u.templates, attrs = append(u.templates, u.batch.NumberPair(p)), attrs+1
	}
	u.templates = append(u.templates, variables...)
	u.templates[start+templateCounts] = attrs | span.Value(len(variables))<<16
}

type variablesRoom [256 + 8]byte
