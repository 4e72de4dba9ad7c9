// Package segment is a region's acknowledgement path: replicated, append-only
// files of opaque frames.
//
// Every node writes its own segments and holds copies of other nodes'. A frame
// is acknowledged once two of its segment's holders have synced it. Segments
// are registered in etcd before use, and the writer keeps spares, so an append
// waits neither for etcd nor for a dead peer. The region's leader runs a
// Repairer, which reports each segment's length, closes the segments whose
// writer is gone, and repairs copies.
//
// All copies of a segment are prefixes of one byte string, and offsets mean the
// same on every holder. docs/internals/formats/segment.md gives the formats.
package segment

import (
	"strings"
	"time"
)

// ID names a segment. It is never used twice, and is safe as a file name.
type ID string

// Writer returns the State.Writer of the segment.
func (id ID) Writer() string {
	writer, _, _ := strings.Cut(string(id), "-")
	return writer
}

// State is what a Repairer knows of one segment.
type State struct {
	ID      ID
	Writer  string   // one run of one process; it does not change when a lease is lost
	Seq     uint64   // order within the writer
	Holders []string // Member.ID, best to read from first
	// Since is set if etcd lost the segment's record: when its first frame arrived, in Unix nanoseconds.
	Since int64
	// Inherited says that the segment is from before etcd may have lost data, whether or not it kept its record.
	Inherited bool
	// Counted is set if the segment was dropped as Lost and has turned up again: the offset before which all was committed by then.
	Counted int64
	// Dropped is the writer's Options.Dropped, as far as that is known.
	Dropped []string

	// Length is a frame boundary up to which the segment was synced on two
	// nodes. It shrinks only to what is left of a Lost segment. A new Repairer
	// may also report less than its predecessor did, until Current is true.
	Length int64
	// Readable is how much of Length a reachable holder has intact.
	Readable int64
	// Closed says that Length is final.
	Closed bool
	// Closing says that the writer is done, but Length is not final. Closing it can
	// add bytes that were never acknowledged, even while Current is true.
	Closing bool

	// Current says that Length covers everything acknowledged before this Poll began.
	Current bool
	// Covers is the latest time, on this node's clock, of which the same is
	// known; zero if there is none. A writer that the leader cannot reach always
	// has a segment that is not Current, but the least Covers still advances.
	Covers time.Time

	// Stuck and Away are set only once their cause has lasted Options.Patience,
	// which a new Repairer counts afresh. So Stuck has ended only when the segment
	// is Closed or no longer listed, and Away only when Readable reaches Length.
	Stuck bool // the writer is gone, and too few holders answer to close the segment
	Away  bool // no reachable holder has all of Length
	// Lost implies Closed, and is final: acknowledged data past Length may be
	// gone for good. If Away is set too, so is the data past Readable.
	Lost bool
	// Holed implies Lost, and says that frames before Length are gone too. Read the others with FramesLeft.
	Holed bool
}
