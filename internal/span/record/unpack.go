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

	templates []template    // from 1
	byShape   reuse.Numbers // templates, by a hash of the shape and of what the resource gives to rows
	moreTags  []uint8       // those that templates have no room for
	tags      [choicesAtOnce]uint8
	inline    shape
	form      []span.Value
	last      [256]span.Variable // by a key's tag

	dicts    [256]*Dict
	lastDict uint8
	lookedUp int // of the batch's variables

	runs   []addedRun
	data   []byte
	starts []uint32 // by span: its template, or 0
	loaded uint32   // keeps early loads from being optimised away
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
	templateDatabase = 1
	templateFailed   = uint8(span.StatusError) // stands for an unset status
)

// numbers has what an Unpacker calls a dictionary's entries, by code. 0 is not known yet.
type numbers struct {
	epoch     uint64
	place     uint8 // in Unpacker.dicts, if that has it
	pairs     []span.Value
	resources []span.Value
	templates []uint32
}

type addedRun struct {
	dict     *Dict
	from, to int // in data
	first    int // in the batch's spans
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
	if u.batch = b; u.catalog != b.Epoch {
		u.catalog, u.epoch = b.Epoch, unpackerEpochs.Add(1)
		u.byShape.Reset(0)
		u.templates, u.moreTags = reuse.Zeroed(u.templates, 1), u.moreTags[:0]
		for i := range u.last { // only a damaged run reads these
			u.last[i] = span.OpaqueVariable(0)
		}
	}
	u.starts = u.starts[:0]
	for _, r := range u.runs {
		if r.dict.epoch != u.epoch {
			r.dict.numbers = numbers{epoch: u.epoch}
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
	for _, start := range u.starts {
		u.loaded += u.templates[start].row
	}
	// A damaged run may lead past its end, by at most one group of variables.
	u.data = reuse.Resize(slices.Grow(u.data, runSlack), len(u.data)+runSlack)
	starts := u.starts
	u.dicts[0], u.lookedUp = noDict, len(b.Variables)
	for i := range u.runs {
		starts = u.unpack(&u.runs[i], starts)
	}
	u.lookUp()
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
	at, parent, dict := r.to-len(in), uint64(0), u.place(r.dict)<<dictShift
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

		t, s := &u.templates[start], &b.Spans[r.first+i]
		status, first := span.Status(head>>headStatusShift&3), len(b.Variables)
		s.ID, s.Parent, s.Start, s.End = load(ids[8*i:]), parent, int64(end-duration), int64(end)
		s.Op, s.Service, s.Row, s.Form, s.First = t.op, t.service, t.row, t.form, uint32(first)
		s.Kind, s.Flags, s.Database = t.kind, span.Flags(head>>headFlagShift&3), t.facts&templateDatabase != 0
		s.Status = min(status|span.Status(t.facts&templateFailed)&-span.Status(one(status == span.StatusUnset)), span.StatusError)

		b.Variables = slices.Grow(b.Variables, 1+int(t.variables)+choicesAtOnce)[:first+1+int(t.variables)]
		b.Variables[first] = span.Variable(resource)
		for done, tags := 0, &t.tags; done < int(t.variables); done += choicesAtOnce {
			if done > 0 {
				tags = u.laterTags(t, done)
			}
			v := variableReader{load(data[at:]), dict, tags, (*[choicesAtOnce]span.Variable)(b.Variables[first+1+done : cap(b.Variables)]), 0, min(int(t.variables)-done, choicesAtOnce)}
			for at += (v.end + 3) / 4; ; v.next++ {
				if at += v.read(&u.last, (*variablesRoom)(data[at:])); v.next == v.end {
					break
				}
				in = data[min(at+choiceBytes(choiceLong), r.to):r.to]
				value := span.Variable(b.NumberText(b.Form(t.form).Variable(done+v.next), in.sized()))
				v.out[v.next], u.last[tags[v.next]], v.choices, at = value, value, v.choices>>2, r.to-len(in)
			}
			at = min(at, r.to)
		}
	}
	return starts[n:]
}

// A variable with a code is first read as that code in these bits, under the place of its dictionary in Unpacker.dicts.
const codeShift, dictShift = 32, 56

// place returns a dictionary's place in dicts.
func (u *Unpacker) place(d *Dict) uint64 {
	if u.dicts[d.place] != d {
		if u.lastDict == 255 {
			u.lookUp()
		}
		u.lastDict++
		u.dicts[u.lastDict], d.place = d, u.lastDict
	}
	return uint64(d.place)
}

// lookUp gives the variables that have codes their values. In this short loop, the waits for rare codes overlap.
func (u *Unpacker) lookUp() {
	variables := u.batch.Variables[u.lookedUp:]
	for i, v := range variables {
		coded := v >> codeShift << codeShift & (v&1 - 1)
		d, code := u.dicts[coded>>dictShift], uint64(coded>>codeShift&inlineCode)
		if code >= uint64(len(d.numbers.pairs)) || uint64(d.numbers.pairs[code])|one(coded == 0) == 0 {
			variables[i] = span.Variable(u.pair(d, code))
		} else {
			variables[i] = v ^ coded | span.Variable(d.numbers.pairs[code])
		}
	}
	clear(u.dicts[1 : int(u.lastDict)+1])
	u.lookedUp, u.lastDict = len(u.batch.Variables), 0
}

// noDict is that of the variables that need no look-up.
var noDict = &Dict{numbers: numbers{pairs: []span.Value{0}}}

// laterTags returns the tags of a template's variables from one on.
func (u *Unpacker) laterTags(t *template, from int) *[choicesAtOnce]uint8 {
	copy(u.tags[:], u.moreTags[int(t.more)+from-choicesAtOnce:])
	return &u.tags
}

// variableReader reads a group of a span's variables.
type variableReader struct {
	choices, dict uint64
	tags          *[choicesAtOnce]uint8
	out           *[choicesAtOnce]span.Variable
	next, end     int
}

// read reads variables, without a branch, until one is inline. It returns the bytes that it used.
//
//go:noinline
func (v *variableReader) read(last *[256]span.Variable, in *variablesRoom) (used int) {
	choices, i := v.choices, v.next
	for ; i < v.end; i++ {
		how := &readings[choices&3]
		x := load(in[uint8(used):]) * how.shift & how.bits
		if x == inlineCode<<codeShift && how.size == 3 {
			break
		}
		before := &last[v.tags[i&(choicesAtOnce-1)]]
		value := span.Variable(x|v.dict&how.coded|how.opaque) | *before&how.same
		v.out[i&(choicesAtOnce-1)], *before = value, value
		choices, used = choices>>2, used+how.size
	}
	v.choices, v.next = choices, i
	return used
}

// readings has the factors and masks that pick out what each choice takes.
var readings = [4]struct {
	shift, bits, coded, opaque uint64
	same                       span.Variable
	size                       int
}{
	choiceSame:   {same: 1<<64 - 1},
	choiceShort:  {shift: 1 << codeShift, bits: (1<<16 - 1) << codeShift, coded: 1<<64 - 1, size: choiceBytes(choiceShort)},
	choiceDigest: {shift: 1 << (64 - span.DigestBits), bits: 1<<64 - 1, opaque: uint64(span.OpaqueVariable(0)), size: choiceBytes(choiceDigest)},
	choiceLong:   {shift: 1 << codeShift, bits: (1<<24 - 1) << codeShift, coded: 1<<64 - 1, size: choiceBytes(choiceLong)},
}

// pair numbers the first variable that has a code.
func (u *Unpacker) pair(d *Dict, code uint64) span.Value {
	code = min(code, maxCodes)
	p, n := d.pairs[kindPair].get(code), &d.numbers
	if p == nil || p.Opaque {
		p = unknownPairs[0]
	}
	n.pairs = reuse.Extend(n.pairs, int(code)+1)
	n.pairs[code] = u.batch.NumberPair(p)
	return n.pairs[code]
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
	t := template{op: s.op.Hash, service: s.op.ServiceHash, row: u.batch.NumberRow(row), more: uint32(len(u.moreTags)), kind: s.op.Kind, facts: templateFailed * uint8(one(failed))}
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
		u.form, t.variables, t.facts = append(u.form, u.batch.NumberPair(p)), t.variables+uint16(one(p.Opaque)), t.facts|templateDatabase*uint8(one(p.OfDatabase()))
	}
	t.form = u.batch.AddForm(u.form)
	u.templates = append(reuse.Reserve(u.templates, 1), t)
}

type variablesRoom [256 + 8]byte
