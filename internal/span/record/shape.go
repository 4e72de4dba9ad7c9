package record

import (
	"encoding/binary"
	"slices"

	"tracefold/internal/base/prefetch"
	"tracefold/internal/span"
	"tracefold/internal/span/redact"
)

// A shape is what many spans have in common: an operation, their keys in order, and the values
// that are fixed. Those are all that the row depends on, and the usual constants. A span has the code
// of its shape and its other values, the variables. Whatever is worked out for a shape, such as its
// row or that no key repeats, is worked out once.

// The first byte of a shape says where its row comes from.
const (
	rowDerived = iota
	rowSpelled // the hidden pairs are its dimensions
	rowUnknown // likewise, and it is Unknown

	wideDigests = 4 // is added to those, from frames of version 3 on
)

// shapedSpan is a span of the present group.
type shapedSpan struct {
	id        uint64 // of its shape
	fixed     word   // a word with any of these bits is fixed
	attrs     extent // in the batch. They are also places in Encoder.words
	variables extent
	inline    extent // in Encoder.shapes, if the code is 0
	code      uint32
	window    uint32
	tag       uint8
	codable   bool // all that is in its shape has a code
}

// needed is Use.Needed, as bits of a word.
var needed = func() (of [8][4]word) {
	for kind := range of {
		for have := range of[kind] {
			of[kind][have] = word(span.Use(have).Needed(span.Kind(kind))) << useShift
		}
	}
	return of
}()

// ofService returns the ident of a shape or an operation of the present service, which has few enough of them for one hash.
func (e *Encoder) ofService(hash uint64) ident { return ident{hash, e.group.serviceHash} }

// findShapes gives each span of the group its shape and its variables. It reports false if a name holds a credential.
func (e *Encoder) findShapes() bool {
	sent := len(e.batch.attrs) // those of spans that are reworked follow
	e.variables, e.shapes, e.fixed = e.variables[:0], e.shapes[:0], 0
	if e.service.shapeQuota > serviceShapeQuota/2 { // or else these may be no constants here
		e.fixed = isConstant
	}
	for i := range e.spans {
		e.identify(i)
		prefetch.At(e.service.table.slots, int(e.service.table.home(e.spans[i].id)))
	}
	for i := range e.spans {
		s := &e.spans[i]
		if s.code = e.service.table.find(e.ofService(s.id)).word.code(); s.code == 0 || !s.codable {
			e.writeShape(i)
		}
		if s.code != 0 {
			e.batch.use(kindShape, s.code)
		}
	}
	e.batch.attrs = e.batch.attrs[:sent]
	return !e.namesSecret
}

// identify sets the id of a span's shape, and its variables.
func (e *Encoder) identify(i int) {
	s, at := &e.spans[i], e.group.spans.from+uint32(i)
	needs, first := &needed[e.batch.spans[at].kind&7], len(e.variables)
	s.fixed = e.fixed | needs[span.UseRoute|span.UsePeer]
	for reworked := false; ; reworked = true {
		attrs := e.batch.attrs[s.attrs.from:s.attrs.to]
		variables := slices.Grow(e.variables, len(attrs)+1)
		id, all, n := divide(attrs, &e.words[0], &variables[:first+1][first], e.batch.opHash(e.group, at)^e.resourceRow, s.fixed)
		s.id, s.variables, s.codable = id, between(first, first+n), all&(isUncoded|isKeyless) == 0
		if reworked || s.codable && all&needs[all.gives()]&^s.fixed == 0 {
			e.variables = variables[:first+n]
			return
		}
		s.fixed |= needs[all.gives()]
		e.fixRow(s, needs[all.gives()])
	}
}

// divide adds a span's words to the id of its shape, and picks out its n variables. It returns the union of what the shape has of them.
//
//go:noinline
func divide(attrs []uint32, words *word, variables *uint32, id uint64, fixed word) (_ uint64, all word, n int) {
	for _, t := range attrs {
		w := *at(words, t)
		*at(variables, n) = t
		next, inShape := n+1, w&ofKey
		if w&fixed != 0 { // each of these becomes a move without a branch
			next = n
		}
		if w&fixed != 0 {
			inShape = w
		}
		id, all, n = fold(id^uint64(inShape), odd), all|inShape, next
	}
	return id, all, n
}

// writeShape defines the shape of a span, or writes it to go inline. One that is known has no key twice, so only here is that checked.
func (e *Encoder) writeShape(i int) {
	s, at := &e.spans[i], e.group.spans.from+uint32(i)
	b, sent := e.batch, e.batch.spans[at].attrs
	n := len(b.attrs)
	if b.attrs = b.appendDistinct(b.attrs, b.attrs[sent.from:sent.to]); len(b.attrs)-n == sent.len() {
		b.attrs = b.attrs[:n]
	} else {
		s.attrs = between(n, len(b.attrs))
		e.identify(i)
		if s.code = e.service.table.find(e.ofService(s.id)).word.code(); s.code != 0 && s.codable {
			return
		}
	}
	start := len(e.shapes)
	var opCoded bool
	e.shapes, opCoded = e.appendOp(append(e.shapes, rowDerived|wideDigests), at, s.tag)
	e.shapes = e.appendSlots(e.shapes, s)
	s.code, s.inline = 0, between(start, len(e.shapes))

	if e.sight(s.id) && s.codable && opCoded {
		e.content = append(e.content[:0], e.shapes[start:]...)
		s.code = e.define(kindShape, e.ofService(s.id), 0).code()
	}
	if s.code != 0 {
		e.shapes = e.shapes[:start]
	} else {
		eachCode(e.shapes[start:], e.batch.use)
	}
}

// appendOp writes the reference to a span's operation, and reports whether that is a code.
func (e *Encoder) appendOp(dst []byte, at uint32, trace uint8) ([]byte, bool) {
	hash := e.batch.opHash(e.group, at)
	w := e.service.table.find(e.ofService(hash)).word
	if w == 0 {
		e.content = e.batch.appendOp(e.content[:0], e.serviceName, at)
		if name := borrow(e.batch.bytes(e.batch.names[at].extent())); e.batch.unscreened && redact.Text(name) != name {
			e.namesSecret = true
		} else if e.policy.judge(&e.service.ops, hash, 0, trace) == admit && (!e.hasManyReaders() || e.sight(hash*odd)) {
			w = e.define(kindOp, e.ofService(hash), 0)
		}
	}
	if w == 0 {
		return appendInline(dst, e.content), false
	}
	return binary.AppendUvarint(dst, uint64(w.code())), true
}

// appendSlots writes the reference to each fixed pair, and to the key of each variable.
func (e *Encoder) appendSlots(dst []byte, s *shapedSpan) []byte {
	for _, t := range e.batch.attrs[s.attrs.from:s.attrs.to] {
		switch w := e.words[t]; {
		case w&(s.fixed|isKeyless) == 0:
			dst = binary.AppendUvarint(dst, uint64(w.key())<<1|1)
		case w&isUncoded == 0:
			dst = binary.AppendUvarint(dst, uint64(w.code())<<1)
		default:
			if a := e.batch.read(&e.batch.texts[w.code()]); w.choice() == choiceRowText {
				e.content = e.batch.appendRowText(e.content[:0], a)
			} else {
				e.content = e.batch.appendPair(e.content[:0], a, w&s.fixed == 0)
			}
			dst = appendInline(dst, e.content)
		}
	}
	return dst
}

// eachCode passes on the codes in a shape.
func eachCode(shape []byte, fn func(entryKind, uint32)) {
	for in, first := cursor(shape[1:]), true; len(in) > 0; first = false {
		switch ref := uint32(in.uvarint()); {
		case ref == 0:
			in.sized()
		case first:
			fn(kindOp, ref)
		default:
			fn(entryKind(ref&1), ref>>1)
		}
	}
}

// shape is a shape as a reader holds it.
type shape struct {
	hash  uint64
	op    *span.Op
	pairs []*span.Pair // an Opaque one is a variable
	row   byte
}

// readShape reads a shape into s, in the memory of its pairs. spelledOp reads its operation, if that has no code.
func (d *Dict) readShape(s *shape, content []byte, spelledOp func([]byte) *span.Op) {
	in := cursor(content)
	s.row, s.op, s.pairs = byte(in.uvarint()), reference(&in, &d.ops, spelledOp, unknownOp), s.pairs[:0]
	s.hash = s.op.Hash + uint64(s.row)
	for len(in) > 0 && len(s.pairs) < 2*MaxSpanAttributes {
		ref := in.uvarint()
		p := d.pairs[ref&1].get(ref >> 1)
		if ref == 0 {
			p = readPair(in.sized())
		} else if p == nil {
			p = unknownPairs[ref&1]
		}
		s.pairs, s.hash = append(s.pairs, p), fold(s.hash^p.Hash+one(p.Hidden)+one(p.Added)<<1, odd)
	}
}

// derive returns the row of the shape's spans that have a resource, and whether they failed if their status is unset.
func (s *shape) derive(resource *span.Resource) (row *span.Row, failed bool) {
	if s.row&^wideDigests == rowDerived {
		return span.DeriveRow(s.op, resource, s.pairs)
	}
	var dimensions []*span.Pair
	for _, p := range s.pairs {
		if p.Hidden {
			dimensions = append(dimensions, span.NewPair(p.Key, p.Type, p.Value))
		}
	}
	if s.row&^wideDigests == rowUnknown {
		return span.NewUnknownRow(s.op, dimensions), false
	}
	return span.NewRow(s.op, dimensions), false
}
