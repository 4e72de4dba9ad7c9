package values

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/shared"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// segment is one shard's spans of one form and status in one window.
type segment struct {
	row          uint64
	window       int64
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
	cell    uint16 // 0 if it is fixed
	shared  bool   // trees keep its values
}

// first returns the value that the segment's first span has for an attribute.
func (s *segment) first(a attr) uint32 {
	if a.cell == 0 {
		return a.id
	}
	return s.cells[a.cell]
}

// constant returns the value that all spans have in a cell, or 0.
func (s *segment) constant(cell uint16) uint32 {
	for i := int(cell) + s.width; i < len(s.cells); i += s.width {
		if s.cells[i] != s.cells[cell] {
			return 0
		}
	}
	return s.cells[cell]
}

// digested is a cell for which a shard logged a digest.
type digested struct {
	cell    *uint32
	digest  uint64
	opaque  uint32 // what it has unless that is known
	sampled bool   // see withUnsampledDigest
}

// shardReader reads one shard's chunks of a slot.
type shardReader struct {
	*Owner
	chunks   []records // that are not read yet
	segments []*segment

	// Since the shard's codes began.
	codes        reuse.Numbers // of their places in spelled
	spelled      []spelling    // from 1
	aliases      [1 << 16]uint32
	defined      []uint16 // of those
	forms        []formReader
	owners       []*formOwner       // by form; nil if its spans are passed over
	variables    []variable         // most forms share a list with many others, so it stays in the cache
	lists        reuse.Numbers      // by a hash of such a list: where it begins, plus one
	resource     uint32             // the code of the last record's
	texts        [remembered][]byte // the last that were spelled
	spelledTexts uint32             // how many were
	resources    [256]codedValue    // some that were used, by a hash of their codes
	tables       reuse.Slab[aliasTable]
	longs        longs
	someAttrs    []attr
}

// codedValue is a code and its place in Owner.values.
type codedValue struct{ code, id uint32 }

// records is those of one chunk, and the number of each one's form.
type records struct{ forms, spans []byte }

// spelling is the definition of a code. It is read when a service that has room first uses it.
type spelling struct {
	body []byte
	id   uint32 // its place in Owner.values
	tag  byte
}

// formReader is where a form's next span goes, and what its last had. It fills one cache line.
type formReader struct {
	cells            []uint32 // its segment's, and spareCells
	filled           uint32
	first, variables uint32 // in shardReader.variables
	caller           uint32
	numbered         [remembered]uint32
	service          *logged // nil if its spans are passed over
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
	o.shareRoom()
	r := &o.reader
	r.Owner, r.chunks, r.segments, o.maybe = o, nil, r.segments[:0], nil
	r.renew()
	var definitions [][]byte
	for _, chunk := range chunks {
		if in := codec.NewReader(chunk); in.Len() > 0 {
			if definitions, r.chunks = append(definitions, in.Bytes()), append(r.chunks, readRecords(in)); in.Err() != nil || in.Len() < padding {
				return errChunk
			}
		}
	}
	r.makeRoom(definitions)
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

// readRecords returns the rest of a chunk. The forms have room for the records behind them.
func readRecords(in *codec.Reader) records {
	size := in.Uvarint()
	forms := in.Peek()
	return records{forms[:len(in.Take(int(size)))], in.Peek()}
}

// makeRoom grows some tables at once, which would otherwise be copied many times. It stops where the shard's codes start anew.
func (r *shardReader) makeRoom(definitions [][]byte) {
	values, forms := 0, 0
	for _, list := range definitions {
		for in := codec.NewReader(list); in.Len() > 0 && in.Err() == nil && in.Peek()[0] != tagCounts; in.Bytes() {
			tag := in.Byte()
			values, forms = values+bit(tag == tagValue || tag == tagResource), forms+bit(tag == tagForm)
		}
	}
	r.codes.Reset(values)
	r.spelled, r.forms, r.owners = slices.Grow(r.spelled, values), slices.Grow(r.forms, forms), slices.Grow(r.owners, forms)
	// Records spell about as many values again.
	values = int(min(2*int64(values), max(r.words.left(0), 0)/valueCost))
	r.values = reuse.Reserve(r.values, values)
	r.byDigest.Grow(values)
}

func (r *shardReader) renew() {
	for _, alias := range r.defined {
		r.aliases[alias] = 0
	}
	r.codes.Reset(1 << 10)
	clear(r.spelled) // so that it keeps no chunk alive
	r.spelled = reuse.Zeroed(r.spelled, 1)
	r.lists.Reset(0)
	r.texts, r.spelledTexts, r.resources = [remembered][]byte{}, 0, [len(r.resources)]codedValue{}
	r.longs.forget()
	r.defined, r.forms, r.owners, r.variables, r.resource = r.defined[:0], r.forms[:0], r.owners[:0], r.variables[:0], 0
}

// define takes a definition, and reports whether it is sound.
func (r *shardReader) define(tag byte, body []byte) bool {
	const formPrefix = 25 // service, row, window and status
	switch {
	case tag == tagValue && len(body) > 5, tag == tagResource && len(body) > 4:
		at := uint32(len(r.spelled))
		r.spelled = append(r.spelled, spelling{body: body, tag: tag})
		return r.codes.Add(uint64(binary.LittleEndian.Uint32(body)), at) == at
	case tag == tagAlias && len(body) > 2:
		alias := binary.LittleEndian.Uint16(body)
		r.aliases[alias], r.defined = r.intern(body[2:], false), append(r.defined, alias)
		return r.aliases[alias] != 0
	case tag == tagForm && len(body) >= formPrefix && body[formPrefix-1] <= byte(span.StatusError):
		f := formOwner{segment{row: binary.LittleEndian.Uint64(body[8:]), window: int64(binary.LittleEndian.Uint64(body[16:])), status: span.Status(body[formPrefix-1])}, r.service(body)}
		return r.addForm(f, body[formPrefix:])
	case tag == tagStop && len(body) == 8:
		r.service(body).stopped = true
		return true
	case tag == tagUnshared && len(body) == 8:
		r.service(body).unshared = true
		return true
	case tag == tagDoubtful && len(body)%4 == 0:
		for key := range slices.Chunk(body, 4) {
			r.doubtful[shared.Key(binary.LittleEndian.Uint32(key))] = true
		}
		return true
	case tag == tagCounts:
		defer r.renew()
		return r.readSpans(codec.NewReader(body))
	}
	return false
}

// value returns the place in Owner.values of a code that a service uses, or 0 if it is damaged.
func (r *shardReader) value(code uint64, user *logged) uint32 {
	return r.spelledValue(&r.spelled[r.codes.Find(code)], &parsedWord{}, user)
}

// spelledValue is value for a code's spelling. word is what parse has made of that, or zero.
func (r *shardReader) spelledValue(s *spelling, word *parsedWord, user *logged) uint32 {
	if s.id != 0 || s.body == nil {
		return s.id
	}
	before := r.interned
	if s.tag == tagResource {
		s.id = r.internResource(s.body[4:])
	} else if word.key != nil || r.parse(word, s.body[5:], false, true) {
		s.id = r.internWord(word, s.body[5:])
		r.values[s.id].keyNumber = s.body[4]
	}
	r.charge(user, before)
	return s.id
}

// charge has a service pay for what was interned since some time, and sheds it if that is too much.
func (r *shardReader) charge(s *logged, before int64) {
	if r.words.take(&s.words, r.interned-before); r.words.left(s.words) < 0 {
		s.shed = true
	}
}

// addForm reads a form's attributes. Of one that there is no room for, it only counts the variables, so that its spans can be passed over.
func (r *shardReader) addForm(f formOwner, codes []byte) bool {
	attrs, first, variables, s := r.someAttrs[:0], len(r.variables), uint32(0), f.service
	wanted, hash := r.spans.left(s.spans) > 0, uint64(0)
	for f.width, f.order = variableCells, f.row; len(codes) > 0; {
		code, size := binary.Uvarint(codes)
		if size <= 0 || len(attrs) == span.MaxAttrs {
			return false
		}
		inTrees := code&1 == 1
		code >>= 1
		codes, variables = codes[size:], variables+uint32(bit(span.Value(code).Opaque()))
		if !wanted || s.shed {
			continue
		}
		id := r.value(uint64(span.Value(code).Number()), s)
		v := &r.values[id]
		if v.key == nil || v.opaque != span.Value(code).Opaque() {
			return false
		}
		a := attr{id: id, key: v.key.number, shared: inTrees}
		if v.key.shared = v.key.shared || inTrees; v.opaque {
			a.cell, f.width = uint16(f.width), f.width+1
			r.variables, hash = append(r.variables, variable{id, a.key, uint16(v.keyNumber) << 8}), stitch.Mix(hash+uint64(id))
		}
		attrs, f.order = append(attrs, a), bits.RotateLeft64(f.order, 7)+v.hash
	}
	var owner *formOwner
	form := formReader{variables: variables}
	r.variables, form.first = reuse.ShareTail(r.variables, first, hash, &r.lists)
	if r.someAttrs = attrs; wanted && !s.shed {
		f.attrs, f.order, owner = r.attrs.Clone(attrs), stitch.Mix(f.order), &r.formList.Take(1)[0]
		*owner, form.service = f, s
		r.spans.take(&s.spans, formCost+attrCost*int64(len(attrs)))
	} else {
		s.stopped = true
	}
	r.forms, r.owners = append(r.forms, form), append(r.owners, owner)
	return true
}

// readSpans reads the records of the forms, given how many each has, and reports whether they are sound.
func (r *shardReader) readSpans(counts *codec.Reader) bool {
	spans, cells, least, bytes := 0, 0, 0, 0
	for _, chunk := range r.chunks {
		bytes += len(chunk.spans)
	}
	for i, f := range r.owners {
		n := int(min(counts.Uvarint(), uint64(bytes)))
		if spans, least = spans+n, least+n*(variableCells+int(r.forms[i].variables)); least > bytes || n == 0 {
			return false
		}
		if f == nil || f.service.shed {
			continue
		}
		s := f.service
		f.spans = r.takeSpans(s, &f.segment, n)
		cells, s.stopped = cells+f.spans*f.width+spareCells, s.stopped || f.spans < n
	}
	room := r.cells.Take(cells)
	for i, f := range r.owners {
		if f != nil && f.spans > 0 {
			n := f.spans * f.width
			f.cells, r.forms[i].cells, room = room[:n:n], room[:n+spareCells], room[n+spareCells:]
			f.service.segments, r.segments = append(f.service.segments, &f.segment), append(r.segments, &f.segment)
		}
	}
	r.makeTables()
	for spans > 0 {
		if len(r.chunks) == 0 {
			return false
		}
		if chunk := &r.chunks[0]; len(chunk.forms) == 0 {
			r.chunks = r.chunks[1:]
		} else if n := r.readSome(chunk, spans); n > 0 {
			spans -= n
		} else {
			return false
		}
	}
	return !slices.ContainsFunc(r.forms, func(f formReader) bool { return int(f.filled) < len(f.cells)-spareCells && !f.service.shed })
}
