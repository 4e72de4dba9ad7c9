// Package span is the vocabulary that intake, shards and models share: a span
// as the model sees it, and the interned things it points to.
//
// Op, Resource and Pair values are immutable and may be kept. Equal content has
// an equal Hash in every process, but not always an equal pointer.
package span

import (
	"cmp"
	"encoding/hex"
	"time"

	"github.com/zeebo/xxh3"
)

// TraceID is an OTLP trace id.
type TraceID [16]byte

// String returns the id as 32 lower-case hex digits.
func (id TraceID) String() string { return hex.EncodeToString(id[:]) }

// Kind is OTLP's span kind.
type Kind uint8

// The kinds, numbered as in OTLP.
const (
	KindUnspecified Kind = iota
	KindInternal
	KindServer
	KindClient
	KindProducer
	KindConsumer
)

// Status is OTLP's status code.
type Status uint8

// The status codes, numbered as in OTLP.
const (
	StatusUnset Status = iota
	StatusOK
	StatusError
)

// Flags are facts about one span.
type Flags uint8

const (
	// RemoteParent means the sender said that the parent is in another process.
	RemoteParent Flags = 1 << iota
	// LocalParent means the sender said that the parent is in the same process.
	LocalParent
	// BadClock means Start and End were moved so that End is the time of arrival, or that Start was mended.
	BadClock
	// LinksInTrace means that a server span links to a span of its own trace other than its parent.
	LinksInTrace
)

// A span counts in the window of its end, if that is at most MaxLate before its arrival and MaxEarly after.
// Any other counts at its arrival, and has the flag BadClock.
const (
	MaxLate  = 24 * time.Hour
	MaxEarly = 10 * time.Minute
)

// Span is one span of a trace. Times are Unix nanoseconds.
type Span struct {
	ID, Parent uint64 // Parent is 0 for a root
	Start, End int64  // End may precede Start
	Op         *Op
	Row        *Row // of Op; nil stands for the row without dimensions
	Resource   *Resource
	Attrs      []Attr // the span's own attributes, then those made from its scope, status and events
	Status     Status
	Flags      Flags
	Content    uint64 // its Batch.Content, only while it is not known whether it is a duplicate
}

// Duration is the span's length in nanoseconds. A negative one counts as zero.
func (s *Span) Duration() int64 { return max(s.End-s.Start, 0) }

// Op is what a span does: a named operation of one kind in one service.
type Op struct {
	Hash        uint64 // of Service, Name and Kind
	ServiceHash uint64
	Service     string
	Name        string
	Kind        Kind

	storedName string // see Renamed
}

// NewOp returns the operation with its hashes set.
func NewOp(service, name string, kind Kind) *Op { return new(MakeOp(service, name, kind)) }

// MakeOp is NewOp without an allocation.
func MakeOp(service, name string, kind Kind) Op {
	const spread = 0x9e3779b97f4a7c15 // in XXH3, one byte of a short name can make up for a small change of the seed
	sh := xxh3.HashString(service)
	return Op{
		Hash:        xxh3.HashStringSeed(name, sh+uint64(kind)*spread),
		ServiceHash: sh,
		Service:     service,
		Name:        name,
		Kind:        kind,
	}
}

// OldHash is the Hash by which the claims in a model of version 2 know the operation.
func (op *Op) OldHash() uint64 {
	return xxh3.HashStringSeed(cmp.Or(op.storedName, op.Name), op.ServiceHash+uint64(op.Kind))
}

// Renamed returns a stored operation under the name that it is shown with. It keeps its hashes, by which its model knows it.
func (op *Op) Renamed(name string) *Op {
	shown := *op
	shown.Name, shown.storedName = name, op.Name
	return &shown
}

// Calls reports whether spans of this kind call something outside their process.
func (k Kind) Calls() bool { return k == KindClient || k == KindProducer }

// Serves reports whether spans of this kind take a call from outside their process.
func (k Kind) Serves() bool { return k == KindServer || k == KindConsumer }
