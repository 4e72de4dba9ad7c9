package values

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// segment is one shard's spans of one form and status.
type segment struct {
	row          uint64
	order        uint64 // among those of its row, whichever shard was added first
	status       span.Status
	spans, width int
	attrs        []attr
	cells        []uint32 // span by span
}

// A span's cells are these. The resource and the variables are places in Owner.values.
const (
	headCell = iota
	callerCell
	resourceCell
	variableCells
)

// attr is an attribute of a form.
type attr struct {
	id, key uint32 // places in Owner.values and Owner.keys. That of a variable is opaque
	cell    uint32 // 0 if it is fixed
}

// constant returns the value that all spans have in a cell, or 0.
func (s *segment) constant(cell uint32) uint32 {
	for i := int(cell) + s.width; i < len(s.cells); i += s.width {
		if s.cells[i] != s.cells[cell] {
			return 0
		}
	}
	return s.cells[cell]
}

// digested is a cell for which a shard logged a digest.
type digested struct {
	cell   *uint32
	digest uint64
	opaque uint32 // what it has unless that is known
}

// shardReader reads one shard's chunks of a slot.
type shardReader struct {
	*Owner
	chunks   [][]byte // the records that are not read yet
	segments []*segment

	// Since the shard's codes began.
	codes     reuse.Numbers // of their places in Owner.values
	aliases   [1 << 16]uint32
	defined   []uint16 // of those
	forms     []formReader
	variables []variable
	someAttrs []attr
}

// formReader is where a form's next span goes, and what its last had.
type formReader struct {
	cells            []uint32
	first, variables uint32 // in shardReader.variables
	caller, resource uint32
	numbered         [remembered]uint32
	*formOwner
}

type formOwner struct {
	segment
	service *logged
}

type variable struct {
	opaque, key uint32
	aliases     uint16 // where its key's begin
}

var errChunk = fmt.Errorf("%w: a chunk of values", codec.ErrCorrupt)

// Add takes one shard's chunks of the slot, in order, and sorts their spans by form. It keeps none of them.
func (o *Owner) Add(chunks [][]byte) error {
	if o.services == nil {
		o.begin()
	}
	r := &o.reader
	r.Owner, r.chunks, r.segments, o.maybe = o, nil, r.segments[:0], nil
	r.renew()
	var definitions [][]byte
	for _, chunk := range chunks {
		if in := codec.NewReader(chunk); in.Len() > 0 {
			if definitions, r.chunks = append(definitions, in.Bytes()), append(r.chunks, in.Peek()); in.Err() != nil || in.Len() < padding {
				return errChunk
			}
		}
	}
	for _, list := range definitions {
		for in := codec.NewReader(list); in.Len() > 0; {
			if tag, body := in.Byte(), in.Bytes(); in.Err() != nil || !r.define(tag, body) {
				return errChunk
			}
		}
	}
	var shard uint64
	for _, s := range r.segments {
		for i := 0; i < min(len(s.cells), 4*s.width); i += s.width {
			shard += stitch.Mix(s.order + uint64(s.cells[i+headCell]))
		}
	}
	for _, s := range r.segments {
		s.order = s.order<<32 | shard>>32
	}
	if r.chunks = nil; len(r.forms) > 0 {
		return errChunk
	}
	return nil
}

func (r *shardReader) renew() {
	for _, alias := range r.defined {
		r.aliases[alias] = 0
	}
	r.codes.Reset(1 << 10)
	r.defined, r.forms, r.variables = r.defined[:0], r.forms[:0], r.variables[:0]
}

// define takes a definition, and reports whether it is sound.
func (r *shardReader) define(tag byte, body []byte) bool {
	const formPrefix = 17 // service, row and status
	var id uint32
	switch {
	case tag == tagValue && len(body) > 5:
		if id = r.intern(body[5:], false); id != 0 {
			r.values[id].keyNumber = body[4]
		}
	case tag == tagResource && len(body) > 4:
		id = r.internResource(body[4:])
	case tag == tagAlias && len(body) > 2:
		alias := binary.LittleEndian.Uint16(body)
		r.aliases[alias], r.defined = r.intern(body[2:], false), append(r.defined, alias)
		return r.aliases[alias] != 0
	case tag == tagForm && len(body) >= formPrefix && body[formPrefix-1] <= byte(span.StatusError):
		f := &r.formList.Take(1)[0]
		*f = formOwner{segment{row: binary.LittleEndian.Uint64(body[8:]), status: span.Status(body[formPrefix-1])}, r.service(body)}
		return r.addForm(f, body[formPrefix:])
	case tag == tagStop && len(body) == 8:
		r.service(body).stopped = true
		return true
	case tag == tagCounts:
		defer r.renew()
		return r.readSpans(codec.NewReader(body))
	}
	return id != 0 && r.codes.Add(uint64(binary.LittleEndian.Uint32(body)), id) == id
}

func (r *shardReader) addForm(f *formOwner, codes []byte) bool {
	attrs, first := r.someAttrs[:0], len(r.variables)
	for f.width, f.order = variableCells, f.row; len(codes) > 0; {
		code, size := binary.Uvarint(codes)
		id := r.codes.Find(uint64(span.Value(code).Number()))
		v := &r.values[id]
		if size <= 0 || v.key == nil || len(attrs) == span.MaxAttrs {
			return false
		}
		a := attr{id: id, key: v.key.number}
		if v.opaque {
			a.cell, f.width = uint32(f.width), f.width+1
			r.variables = append(r.variables, variable{id, a.key, uint16(v.keyNumber) << 8})
		}
		attrs, codes, f.order = append(attrs, a), codes[size:], bits.RotateLeft64(f.order, 7)+v.hash
	}
	f.attrs, f.order, r.someAttrs = r.attrs.Clone(attrs), stitch.Mix(f.order), attrs
	r.forms = append(r.forms, formReader{first: uint32(first), variables: uint32(f.width - variableCells), formOwner: f})
	return true
}

// readSpans reads the records of the forms, given how many each has, and reports whether they are sound.
func (r *shardReader) readSpans(counts *codec.Reader) bool {
	spans, cells, bytes := 0, 0, 0
	for _, chunk := range r.chunks {
		bytes += len(chunk)
	}
	for i := range r.forms {
		f := &r.forms[i]
		f.spans = int(min(counts.Uvarint(), uint64(bytes)))
		if spans, cells = spans+f.spans, cells+f.spans*f.width; cells > bytes || f.spans == 0 {
			return false
		}
	}
	room := r.cells.Take(cells)
	for i := range r.forms {
		f := &r.forms[i]
		f.cells, room = room[:f.spans*f.width], room[f.spans*f.width:]
		f.segment.cells, f.service.segments, r.segments = f.cells, append(f.service.segments, &f.segment), append(r.segments, &f.segment)
	}
	for spans > 0 {
		if len(r.chunks) == 0 {
			return false
		}
		in := r.chunks[0]
		for ; len(in) > padding && spans > 0; spans-- {
			in = r.readSpan(in)
		}
		if r.chunks[0] = in; len(in) < padding {
			return false
		} else if spans > 0 {
			r.chunks = r.chunks[1:]
		}
	}
	return true
}

// readSpan reads a record, and returns what follows it, or nil if it is damaged.
func (r *shardReader) readSpan(in []byte) []byte {
	number, at := codec.WordUvarint(binary.LittleEndian.Uint64(in))
	if number >= uint64(len(r.forms)) {
		return nil
	}
	f, word := &r.forms[number], binary.LittleEndian.Uint64(in[at:])
	head, variables := uint32(uint16(word)), r.variables[f.first:][:f.variables]
	otherCaller, otherResource := head/newCaller&1, head/newResource&1
	f.caller ^= (f.caller ^ uint32(word>>16)) & -otherCaller
	at += 2 + 4*int(otherCaller)
	f.resource ^= (f.resource ^ binary.LittleEndian.Uint32(in[at:])%span.MaxValues) & -otherResource
	in = in[at+3*int(otherResource):]
	resource := r.codes.Find(uint64(f.resource))
	if len(f.cells) == 0 || head%newTraceOfRow >= buckets || resource == 0 {
		return nil
	}
	cells := f.cells[:variableCells+len(variables)]
	cells[headCell], cells[callerCell], cells[resourceCell], f.cells = head, f.caller, resource, f.cells[len(cells):]
	for cells = cells[variableCells:]; len(variables) > 0; {
		n := min(len(variables), 8)
		if len(in) < n+padding {
			return nil
		}
		bytes := binary.LittleEndian.Uint64(in)
		readAliases(cells, bytes, variables[:n], &r.aliases)
		in = in[n:]
		for long := uint(highBits(bytes)) & (1<<n - 1); long != 0; long &= long - 1 {
			i := bits.TrailingZeros(long)
			switch word := binary.LittleEndian.Uint64(in); byte(bytes >> (8 * i & 63)) {
			case span.BySize:
				cells[i], in = r.size(r.keys[variables[i].key], uint16(word)), in[2:]
			case withDigest:
				f.service.digests = append(reuse.Reserve(f.service.digests, 1), digested{&cells[i], word % (1 << span.DigestBits), variables[i].opaque})
				in = in[span.DigestBits/8:]
			case span.ByNumber:
				f.numbered[i%remembered], in = r.codes.Find(word%span.MaxValues), in[3:]
				fallthrough
			default:
				cells[i] = f.numbered[i%remembered]
			}
			if cells[i] == 0 || len(in) < padding {
				return nil
			}
		}
		cells, variables = cells[n:], variables[n:]
	}
	return in
}

// readAliases gives each cell the value of its alias, or else its variable's opaque one.
func readAliases(cells []uint32, bytes uint64, variables []variable, aliases *[1 << 16]uint32) {
	cells = cells[:len(variables)]
	for i := range variables {
		id, opaque := aliases[variables[i].aliases|uint16(byte(bytes))], variables[i].opaque
		if id == 0 {
			id = opaque
		}
		cells[i], bytes = id, bytes>>8
	}
}

// size returns the place in o.values of a key's integer.
func (o *Owner) size(k *key, n uint16) uint32 {
	if int(n) >= len(k.sizes) || k.sizes[n] == 0 {
		o.addSize(k, n)
	}
	return k.sizes[n]
}

func (o *Owner) addSize(k *key, n uint16) {
	var room [128]byte
	k.sizes = reuse.Extend(k.sizes, int(n)+1)
	k.sizes[n] = o.intern(binary.BigEndian.AppendUint64(append(codec.AppendBytes(room[:0], k.name), byte(span.TypeInt)), uint64(n)), false)
}
