package span

import (
	"encoding/binary"
	"slices"
	"strings"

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
	KeyExceptionType = "exception.type"  // of the last exception event
	// KeyOmitted has a key that the span or resource had, and that the model would not otherwise know it to lack.
	KeyOmitted = "tracefold.omitted"
)

// ConventionalEvents are those whose attributes the semantic conventions list.
var ConventionalEvents = []string{"exception", "message", "rpc.message"}

// IsEventKey reports whether a key is of those attributes.
func IsEventKey(key string) bool {
	return slices.ContainsFunc(ConventionalEvents, func(name string) bool {
		rest, ok := strings.CutPrefix(key, name)
		return ok && strings.HasPrefix(rest, ".")
	})
}

// ScopePrefix goes before the key of an attribute of a span's scope. Intake keeps a scope's first MaxScopeAttrs.
const (
	ScopePrefix   = "otel.scope.attribute."
	MaxScopeAttrs = 16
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
	// Added means that the operator made the key a dimension. It is not part of Hash.
	Added bool
	// Hidden means that the pair is no attribute, and only gives its span's row a value.
	Hidden bool
	source Source // what the default dimensions read from it
}

// NewPair returns the pair with its hashes set.
func NewPair(key string, t Type, value string) *Pair {
	kh := xxh3.HashString(key)
	return &Pair{Hash: xxh3.HashStringSeed(value, kh+uint64(t)), KeyHash: kh, Key: key, Value: value, Type: t, source: sources[key]}
}

// PairHash returns the Hash of a pair without making it.
func PairHash(keyHash uint64, t Type, value []byte) uint64 {
	return xxh3.HashSeed(value, keyHash+uint64(t))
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
	Digest uint64 // if Opaque, the Digest of the pair that it stands for
}

// Digest returns what an opaque attribute keeps of a pair with this Hash. It is never a ShortDigest, and is the
// same on every writer, so a value that one writer left out can be named by another's text.
func Digest(pairHash uint64) uint64 {
	if uint16(pairHash) == 0 {
		pairHash++
	}
	return pairHash
}

// ShortDigest returns the digest that frames of version 2 have: the low 16 bits are zero.
func ShortDigest(digest uint64) uint64 { return max(digest>>16, 1) << 16 }

// Resource is the set of attributes of the process that made a span, without
// service.name.
type Resource struct {
	Hash uint64
	// Process is what Hash would be if it were neither Short nor Slim. One process can have spans of either form in one trace.
	Process uint64
	Attrs   []*Pair // sorted by key
	Short   bool    // it was too large, so intake left out an attribute or a value
	Slim    bool    // its spans have only the attributes that counting them needs. It is then Short too

	rowPairs []*Pair // those that bear on rows
	rowHash  uint64  // of them
}

// NewResource returns the resource of attrs, which must be sorted by key.
func NewResource(attrs []*Pair) *Resource {
	r := new(Resource)
	b := make([]byte, 0, 8*len(attrs))
	for _, p := range attrs {
		b = binary.LittleEndian.AppendUint64(b, p.Hash)
		if p.source != 0 || p.Added {
			r.rowPairs, r.rowHash = append(r.rowPairs, p), p.mixInto(r.rowHash)
		}
	}
	r.Hash, r.Attrs = xxh3.Hash(b), slices.DeleteFunc(attrs, func(p *Pair) bool { return p.Hidden })
	r.Process = r.Hash
	return r
}

// RowHash is equal for resources that give their spans the same rows.
func (r *Resource) RowHash() uint64 { return r.rowHash }

// Measures reports whether a key's numbers are sizes or times. In a busy service those recur as a customer's number does, and only the name tells them apart.
func Measures(key string) bool {
	switch key[strings.LastIndexAny(key, "._-")+1:] {
	case "size", "length", "bytes", "duration", "latency", "time", "seconds", "ms", "us", "ns":
		return true
	}
	return false
}
