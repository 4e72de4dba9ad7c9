package record

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
)

// Label tells one run or profile from nearly all others, without unpacking it. A commit records by labels
// what it took of the segments (cut.Consumed), so a stored frame must give the same labels in every later build.
type Label struct {
	Trace uint64 // a hash that all runs of a trace share
	Own   uint64 // a hash of the run or the profile itself
	End   int64  // the earliest, as it was sent
}

// RunLabel returns the label of the Data of a Run.
func RunLabel(trace span.TraceID, data []byte) Label {
	firstID := load(data[runPrefix+4*int(data[runPrefix-1]):])
	return newLabel(TraceLabel(trace), firstID, int64(load(data)))
}

// TraceLabel returns the Label.Trace of a trace's runs.
func TraceLabel(trace span.TraceID) uint64 { return xxh3.Hash(trace[:]) }

// ProfileLabel returns the label of a profile.
func ProfileLabel(identity uint64, end int64) Label { return newLabel(identity, 0, end) }

func newLabel(trace, id uint64, end int64) Label {
	var all [24]byte
	for i, word := range [...]uint64{trace, id, uint64(end)} {
		binary.LittleEndian.PutUint64(all[8*i:], word)
	}
	return Label{trace, xxh3.Hash(all[:]), end}
}
