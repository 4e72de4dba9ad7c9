package span

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Type is the type of an attribute's value.
type Type uint8

// The value types, and how Pair.Value holds each.
const (
	TypeString Type = iota // valid UTF-8
	TypeInt                // 8 bytes, little-endian
	TypeDouble             // 8 bytes, little-endian IEEE 754
	TypeBool               // 1 byte
	TypeOther              // an encoded OTLP AnyValue: bytes, array, map or empty
)

// Keys of the attributes that intake makes from other parts of a span.
const (
	KeyScopeName     = "otel.scope.name"
	KeyStatusMessage = "otel.status_description"
	KeyEventName     = "otel.event.name" // once for each distinct event name, so it may repeat in a span
	KeyExceptionType = "exception.type"  // of the first exception event
)

// Pair is an attribute's key and value.
type Pair struct {
	Hash    uint64 // of all the fields below
	KeyHash uint64 // of Key alone
	Key     string
	Value   string // empty if Opaque
	Type    Type
	// Opaque means that intake kept only a digest of the value, because it was
	// too long or its key has too many values.
	Opaque bool
}

// NewPair returns the pair with its hashes set.
func NewPair(key string, t Type, value string) *Pair {
	kh := xxh3.HashString(key)
	return &Pair{Hash: xxh3.HashStringSeed(value, kh+uint64(t)), KeyHash: kh, Key: key, Value: value, Type: t}
}

// NewOpaquePair returns the pair that stands for every unkept value of a key and type.
func NewOpaquePair(key string, t Type) *Pair {
	p := NewPair(key, t, "")
	p.Hash, p.Opaque = ^p.Hash, true
	return p
}

// Attr is one attribute of one span.
type Attr struct {
	*Pair
	Digest uint32 // of the value, if Opaque; for counting distinct values
}

// Resource is the set of attributes of the process that made a span, without
// service.name.
type Resource struct {
	Hash  uint64
	Attrs []*Pair // sorted by key
	Short bool    // it was too large, so intake left out an attribute or a value
}

// NewResource returns the resource of attrs, which must be sorted by key.
func NewResource(attrs []*Pair) *Resource {
	b := make([]byte, 0, 8*len(attrs))
	for _, p := range attrs {
		b = binary.LittleEndian.AppendUint64(b, p.Hash)
	}
	return &Resource{Hash: xxh3.Hash(b), Attrs: attrs}
}
