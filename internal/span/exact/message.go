package exact

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// Level is a rate of the uniform sample: one trace in 2^Level.
// A higher level keeps a subset of a lower one.
type Level uint8

// None is the level that keeps no trace.
const None Level = 57

// LevelOf returns the level that keeps at most one trace in n, or None if n is negative.
func LevelOf(n int) Level {
	if n < 0 {
		return None
	}
	return min(Level(bits.Len(uint(max(n, 1)-1))), None)
}

// Keeps reports whether a trace is in the sample. It goes by a hash of the id, since samplers
// upstream have picked by the id's own bits, some keeping the low ids and some the high ones.
// The seed sets it apart from the hash that picks a partition.
// Spans without a trace id make no trace.
func (l Level) Keeps(id span.TraceID) bool {
	return id != span.TraceID{} && l.passes(xxh3.HashSeed(id[:], 1))
}

// passes reports whether the low 56 bits of r start with l ones.
func (l Level) passes(r uint64) bool { return Level(bits.LeadingZeros64(^(r << 8))) >= l }

// The calls that a region makes on the link's lane. docs/internals/formats/real-traces.md has their bodies.
const (
	RoutePlan   = "real/plan"   // a PlanRequest, answered by a Plan
	RouteBundle = "real/bundle" // a Bundle and its pieces
	RouteAsks   = "real/asks"   // nothing, answered by Asks as soon as there are any
	RouteAnswer = "real/answer" // an Answer and its pieces
)

// Piece is some spans of one trace.
type Piece struct {
	Trace span.TraceID
	Kinds Kinds
	Marks Marks
	OTLP  []byte // an ExportTraceServiceRequest; may be empty if the piece is Truncated
	// Arrived is when a node took the spans, in Unix nanoseconds. It is zero in messages of version 1.
	Arrived int64
}

// Marks are facts about a piece.
type Marks uint8

// The marks.
const (
	Truncated Marks = 1 << iota // the trace had more spans, which were left out
	Follows                     // the exemplar was chosen by another region, or in an earlier round
	timed                       // only in a message: Arrived follows
)

// Gap is a time of arrival, in Unix nanoseconds, for which spans may be missing.
type Gap struct {
	From, To int64
	Kinds    Kinds  // that it concerns; zero means all
	Why      string // a clause, about the region
}

// Lag is how long after its end a span is expected to arrive, at most.
const Lag = 15 * time.Second

// FollowFor is how long after the search for an exemplar a node passes on its later spans.
const FollowFor = 15 * time.Minute

// Touches reports whether a trace with spans from start to end may have had some arrive in the gap.
func (l Gap) Touches(start, end int64) bool { return start <= l.To && end >= l.From-int64(Lag) }

// Bundle heads one round of a region's sample and exemplars.
type Bundle struct {
	From, To int64 // the sample is of what arrived between these
	Level    Level // it holds all that this level keeps
	Want     Level // the level that the region can afford from now on
	// Completed is the Cursor of the last Plan whose exemplars are in this bundle or an earlier one.
	Completed int64
	Gaps      []Gap `json:"Lapses"`
	// Hashed is false in the bundles of the first release, whose levels went by the id's own bits.
	Hashed bool
	// Following is set if it has the spans that came for earlier exemplars, as FollowFor says.
	Following bool `json:",omitempty"`
}

// Keeps reports whether the bundle's sample takes a trace.
func (b *Bundle) Keeps(id span.TraceID) bool {
	if b.Hashed {
		return b.Level.Keeps(id)
	}
	return b.Level.passes(binary.BigEndian.Uint64(id[8:]))
}

// PlanRequest asks what the next bundle should hold. A Cursor of zero means the last bundle's.
type PlanRequest struct{ Cursor int64 }

// Plan tells a region the level of all regions, and other regions' exemplars, to
// which it should add its spans. Those are in its pieces, which have no spans.
type Plan struct {
	Level  Level
	Cursor int64
	More   bool // ask again from Cursor
}

// Asks heads the traces that operators want. Numbers has one for each of its
// pieces, which have no spans.
type Asks struct {
	Numbers []uint64
	Jobs    []Job `json:",omitempty"`
}

// Job is a search.Task, with the number under which the center waits for its report.
type Job struct {
	Number uint64
	Within time.Duration // it waits no longer
	Task   json.RawMessage
}

// Answer heads all that a region has of the traces of some Asks.
type Answer struct {
	Numbers []uint64
	// Gaps has one that starts at zero, and ends at the reach of the region's rings.
	Gaps []Gap `json:"Lapses"`
}

// MaxRawBytes bounds the pieces of one message, before compression.
const MaxRawBytes = 128 << 20

var (
	messageFormat            = codec.Format{Name: "message of real traces", Magic: "TFXM", Version: 2, Oldest: 1}
	compressor, decompressor = codec.Zstd(zstd.SpeedDefault, 1<<20, MaxRawBytes)
)

// SortPieces puts the pieces of each trace together.
func SortPieces(pieces []Piece) {
	slices.SortStableFunc(pieces, func(a, b Piece) int { return bytes.Compare(a.Trace[:], b.Trace[:]) })
}

// Pack returns a message for the link: a header that has JSON, and pieces, compressed.
func Pack(header any, pieces []Piece) []byte {
	return Join(header, Compress(pieces))
}

// Compress returns pieces as they are in a message for the link.
func Compress(pieces []Piece) []byte {
	if len(pieces) == 0 {
		return nil
	}
	return compressor.EncodeAll(appendPieces(nil, pieces), nil)
}

// Join is Pack for results of Compress.
func Join(header any, compressed ...[]byte) []byte {
	return messageFormat.Wrap(nil, append(append(packHeader(header), 1), slices.Concat(compressed...)...))
}

// PackPlain is Pack without compression, for use inside a region.
func PackPlain(header any, pieces []Piece) []byte {
	return packPlain(messageFormat, header, pieces)
}

// PackReply is PackPlain for the center's replies. Their pieces only name traces, which needs no more than the first version.
func PackReply(header any, pieces []Piece) []byte {
	return packPlain(codec.Format{Magic: messageFormat.Magic, Version: messageFormat.Oldest}, header, pieces)
}

func packPlain(format codec.Format, header any, pieces []Piece) []byte {
	return format.Wrap(nil, appendPieces(append(packHeader(header), 0), pieces))
}

func packHeader(header any) []byte {
	text, _ := json.Marshal(header) // plain fields
	return codec.AppendBytes(nil, text)
}

func appendPieces(dst []byte, pieces []Piece) []byte {
	dst = slices.Grow(dst, Size(pieces))
	for _, p := range pieces {
		dst = append(append(dst, p.Trace[:]...), byte(p.Kinds))
		if p.Arrived == 0 {
			dst = append(dst, byte(p.Marks))
		} else {
			dst = binary.LittleEndian.AppendUint64(append(dst, byte(p.Marks|timed)), uint64(p.Arrived))
		}
		dst = codec.AppendBytes(dst, p.OTLP)
	}
	return dst
}

// Size bounds the bytes of pieces, in memory and in a message.
func Size(pieces []Piece) (n int) {
	for _, p := range pieces {
		n += len(p.OTLP) + 56
	}
	return n
}

// Unpack reads a message into header, and returns its pieces, which may alias it.
func Unpack(message []byte, header any) ([]Piece, error) {
	body, err := messageFormat.Unwrap(message)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(body)
	text, compressed := in.Bytes(), in.Byte()
	body = in.Take(in.Len())
	if in.Err() != nil {
		return nil, in.Err()
	}
	if err = json.Unmarshal(text, header); err == nil && compressed != 0 {
		body, err = decompressor.DecodeAll(body, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	}
	var pieces []Piece
	for in = codec.NewReader(body); in.Len() > 0 && in.Err() == nil; {
		var p Piece
		copy(p.Trace[:], in.Take(len(p.Trace)))
		p.Kinds, p.Marks = Kinds(in.Byte()), Marks(in.Byte())
		if p.Marks&timed != 0 {
			p.Marks, p.Arrived = p.Marks&^timed, int64(in.Uint64())
		}
		p.OTLP = in.Bytes()
		pieces = append(pieces, p)
	}
	return pieces, in.Err()
}

// Clock writes a time in Unix nanoseconds for a person.
func Clock(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339) }
