package record

import (
	"sync"
	"sync/atomic"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// Dict is one generation of a writer's dictionary. Its decoder and its unpacker must run on one goroutine.
type Dict struct {
	numbers
	generation uint64
	pairs      [2]pages[span.Pair] // kept, then opaque
	ops        pages[span.Op]
	resources  pages[span.Resource]
	shapes     pages[shape]
	read       shape // scratch
}

const pageSize = 1024

// pages maps codes to entries. What is stored never moves or changes.
type pages[T any] [maxCodes/pageSize + 1]*[pageSize]*T

// place returns where a code's entry is kept, or nil.
func (p *pages[T]) place(code uint64) **T {
	if code/pageSize >= uint64(len(p)) || p[code/pageSize] == nil {
		return nil
	}
	return &p[code/pageSize][code%pageSize]
}

func (p *pages[T]) get(code uint64) *T {
	if at := p.place(code); at != nil {
		return *at
	}
	return nil
}

// define sets an entry that the dictionary lacks.
func (p *pages[T]) define(d *definition, read func([]byte) *T) {
	page := &p[d.code/pageSize]
	if *page == nil {
		*page = new([pageSize]*T)
	}
	if entry := &(*page)[d.code%pageSize]; *entry == nil {
		*entry = read(d.content)
	}
}

func (d *Dict) define(def *definition) {
	switch def.kind {
	case kindPair, kindOpaque:
		d.pairs[def.kind].define(def, definedPairs.get)
	case kindOp:
		d.ops.define(def, definedOps.get)
	case kindResource:
		d.resources.define(def, definedResources.get)
	default:
		d.shapes.define(def, d.sharedShape)
	}
}

func (d *Dict) sharedShape(content []byte) *shape {
	s := &d.read
	d.readShape(s, content, inlineOps.get)
	return definedShapes.intern(ident{s.hash, s.op.Hash}, 8*len(s.pairs), func() *shape {
		kept, pairs := reuse.WithList[shape](s.pairs)
		*kept = shape{s.hash, s.op, pairs, s.row}
		return kept
	})
}

// interner makes one object of equal content, so that a shard that follows 80
// writers does not hold 80 copies of each. It forgets everything at its limit.
type interner[T any] struct {
	read  func([]byte) *T
	limit int
	live  atomic.Int64 // about the bytes of its objects that are not yet collected

	mu        sync.Mutex
	objects   map[ident]*T
	size      int
	unwatched int64
}

var (
	definedPairs     = &interner[span.Pair]{read: readPair, limit: dictionaryBytes}
	definedOps       = &interner[span.Op]{read: readOp, limit: dictionaryBytes / 2}
	definedResources = &interner[span.Resource]{read: readResource, limit: dictionaryBytes / 2}
	definedShapes    = &interner[shape]{limit: 2 * dictionaryBytes}
	inlineOps        = &interner[span.Op]{read: readOp, limit: 1 << 20}
	inlineResources  = &interner[span.Resource]{read: readResource, limit: 1 << 20}
)

func (in *interner[T]) get(content []byte) *T {
	return in.intern(identOf(content), len(content), func() *T { return in.read(content) })
}

func (in *interner[T]) intern(id ident, size int, build func() *T) *T {
	in.mu.Lock()
	defer in.mu.Unlock()
	object := in.objects[id]
	if object == nil {
		if in.objects == nil || in.size > fitted(in.limit) {
			in.objects, in.size = map[ident]*T{}, 0
		}
		object = build()
		in.objects[id] = object
		in.size += size + entryOverhead
		in.watch(object, size+entryOverhead)
	}
	return object
}

// What a record that does not belong to its dictionary expands to.
var (
	unknownOp       = span.NewOp(UnknownService, UnnamedSpan, span.KindUnspecified)
	unknownResource = span.NewResource(nil)
	unknownPairs    = [2]*span.Pair{span.NewPair("", span.TypeString, ""), span.NewOpaquePair("", span.TypeString)}
	unknownShape    = &shape{op: unknownOp}
)

func (d *Dict) resource(in *cursor) *span.Resource {
	return reference(in, &d.resources, inlineResources.get, unknownResource)
}

func reference[T any](in *cursor, defined *pages[T], inline func([]byte) *T, unknown *T) *T {
	code := in.uvarint()
	if code == 0 {
		return inline(in.sized())
	}
	if entry := defined.get(code); entry != nil {
		return entry
	}
	return unknown
}

// cursor reads a record. It is codec.Reader without the error, which the
// slice's checksum makes needless here: past the end it reads zeros.
type cursor []byte

func (c *cursor) uvarint() (v uint64) {
	for i, b := range *c {
		v |= uint64(b&0x7f) << (7 * uint(i) & 63)
		if b < 0x80 {
			*c = (*c)[i+1:]
			return v
		}
	}
	*c = nil
	return 0
}

// take returns the next n bytes, or what is left.
func (c *cursor) take(n uint64) (b []byte) {
	n = min(n, uint64(len(*c)))
	b, *c = (*c)[:n], (*c)[n:]
	return b
}

func (c *cursor) sized() []byte { return c.take(c.uvarint()) }
