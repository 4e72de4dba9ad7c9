package record

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// The content of a dictionary entry is written the same way in a definition
// and inline in a record.

// entryKind says what an entry is. Each kind has its own codes, from 1.
type entryKind uint8

const (
	kindPair entryKind = iota
	kindOpaque
	kindOp
	kindResource
	kindShape
	entryKinds
)

// The bits beside the type in a pair's first byte.
const (
	opaqueBit = 0x80
	addedBit  = 0x40
	hiddenBit = 0x20
)

// appendService writes a group's service as an operation's entry has it. That reads all of a long name.
func (b *Batch) appendService(dst []byte, g *group) []byte {
	return appendName(dst, b.bytes(g.service), MaxKeyBytes, UnknownService)
}

// appendOp writes the entry of a span's operation, given what appendService wrote.
func (b *Batch) appendOp(dst, service []byte, at uint32) []byte {
	dst = append(append(dst, byte(b.spans[at].kind)), service...)
	return appendName(dst, b.bytes(b.names[at].extent()), MaxNameBytes, UnnamedSpan)
}

func readOp(content []byte) *span.Op {
	return span.NewOp(splitOp(content, string(content))) // one allocation for both names
}

// splitOp returns an operation's names as parts of text, which equals its content.
func splitOp(content []byte, text string) (service, name string, _ span.Kind) {
	r := codec.NewReader(content)
	kind := enum(uint64(r.Byte()), span.KindConsumer)
	service = textIn(text, r)
	return service, textIn(text, r), kind
}

// borrowedOp is an operation whose names are still in a record. Most that are spelled out are known already, and only their hashes are needed.
type borrowedOp struct {
	span.Op
	content []byte
}

// borrow is readOp without any allocation. The result is valid until the next call.
func (o *borrowedOp) borrow(content []byte) *span.Op {
	o.Op, o.content = span.MakeOp(splitOp(content, borrow(content))), content
	return &o.Op
}

// textIn is r.Text, as a part of a string that has all that r was given.
func textIn(all string, r *codec.Reader) string {
	size := len(r.Bytes())
	return all[len(all)-r.Len()-size:][:size]
}

// keepable reports whether a's value may be stored at all.
func (a *attr) keepable() bool {
	return a.note != unkeepable && (a.value.len() <= MaxValueBytes || a.note == madeScope)
}

func (b *Batch) appendPair(dst []byte, a *attr, opaque bool) []byte {
	head := byte(a.typ) | b.role(a).bits
	if opaque {
		return appendKey(append(dst, head|opaqueBit), b.key(a))
	}
	if a.note == madeThreshold {
		head |= hiddenBit
	}
	return b.appendValue(appendKey(append(dst, head), b.key(a)), a)
}

// appendValue writes a pair's Value, with its length.
func (b *Batch) appendValue(dst []byte, a *attr) []byte {
	value := b.bytes(a.value)
	switch {
	case a.note == madeScope:
		return appendText(dst, value, MaxKeyBytes)
	case a.typ == span.TypeString:
		return appendText(dst, value, MaxValueBytes)
	case a.typ == span.TypeInt:
		v, _ := binary.Uvarint(value)
		return binary.LittleEndian.AppendUint64(append(dst, 8), v)
	case a.typ == span.TypeBool:
		v, _ := binary.Uvarint(value)
		return append(dst, 1, byte(min(v, 1)))
	}
	return codec.AppendBytes(dst, value)
}

func readPair(content []byte) *span.Pair {
	r := codec.NewReader(content)
	head, text := r.Byte(), string(content) // one allocation for the key and the value
	var p *span.Pair
	if typ, key := span.Type(head&^(opaqueBit|addedBit|hiddenBit)), textIn(text, r); head&opaqueBit != 0 {
		p = span.NewOpaquePair(key, typ)
	} else {
		p = span.NewPair(key, typ, textIn(text, r))
	}
	p.Added, p.Hidden = head&addedBit != 0, head&hiddenBit != 0
	return p
}

// readResource reads pairs, each with its length. Of those with one key, the first counts, and a hidden one follows it.
func readResource(content []byte) *span.Resource {
	var attrs []*span.Pair
	short, slim := false, false
	for r := codec.NewReader(content); r.Len() > 0 && r.Err() == nil; {
		if entry := r.Bytes(); len(entry) > 0 {
			attrs = append(attrs, readPair(entry))
		} else {
			short, slim = true, short
		}
	}
	slices.SortStableFunc(attrs, func(a, b *span.Pair) int {
		return cmp.Or(strings.Compare(a.Key, b.Key), cmp.Compare(protowire.EncodeBool(a.Hidden), protowire.EncodeBool(b.Hidden)))
	})
	resource := span.NewResource(slices.CompactFunc(attrs, func(a, b *span.Pair) bool { return a.Key == b.Key && a.Hidden == b.Hidden }))
	if short {
		resource.Short, resource.Slim, resource.Hash = true, slim, ^resource.Hash+one(slim)*odd
	}
	return resource
}

// definition is one entry of a dictionary, as a frame or a slice holds it.
type definition struct {
	earlier uint32 // the frame that last defined it, or 0
	kind    entryKind
	code    uint64
	content []byte
	raw     []byte // all of it
}

func appendDefinition(dst []byte, d *definition) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(d.earlier)), d.code*uint64(entryKinds)+uint64(d.kind))
	return codec.AppendBytes(dst, d.content)
}

// eachDefinition reads the definitions of a version that has so many kinds.
func eachDefinition(data []byte, kinds entryKind, fn func(*definition)) error {
	in := codec.NewReader(data)
	var d definition
	for in.Len() > 0 {
		start := len(data) - in.Len()
		d.earlier = frameNumber(in)
		id := in.Uvarint()
		d.kind, d.code, d.content = entryKind(id%uint64(kinds)), id/uint64(kinds), in.Bytes()
		if in.Err() != nil {
			return in.Err()
		}
		if d.code > maxCodes {
			return fmt.Errorf("%w: a definition has code %d", codec.ErrCorrupt, d.code)
		}
		d.raw = data[start : len(data)-in.Len()]
		fn(&d)
	}
	return nil
}
