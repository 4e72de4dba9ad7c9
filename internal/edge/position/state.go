package position

import (
	"fmt"
	"slices"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/edge/segment"
	"tracefold/internal/link/coverage"
	"tracefold/internal/node/coord"
	"tracefold/internal/span/record"
)

// State is how far a region is committed, and who works on the rest.
//
// Everything in the cuts before Replay is in a committed model, Skipped, or set Aside.
// Later cuts may be partly committed. The Consumed records say which part, as do the fingerprint files, so
// a shard that replays from Replay counts exactly what is left.
type State struct {
	Window time.Duration `json:"window"`
	Next   int64         `json:"next"`   // the first window that is not committed
	Replay uint64        `json:"replay"` // the first cut at or after Next; earlier ones are deleted
	// Sealed is the cut that sealed the last model to which the shards contributed.
	Sealed uint64 `json:"sealed,omitempty"`
	// Forgotten is the time before which the fingerprints of some spans are gone.
	Forgotten int64 `json:"forgotten,omitempty"`
	// ForgottenFrom is a time before all of those.
	ForgottenFrom int64 `json:"forgotten_from,omitempty"`
	// ForgottenClocks is likewise for data with bad clocks.
	ForgottenClocks []Reading `json:"forgotten_clocks,omitempty"`
	// Base is how much of each segment lies in the cuts before Replay.
	Base       map[segment.ID]int64       `json:"base,omitempty"`
	Skipped    map[segment.ID]UnreadRange `json:"skipped,omitempty"`
	Retained   []Retained                 `json:"held,omitempty"`
	Deferred   []Deferred                 `json:"aside,omitempty"`
	CountsOnly *CountsOnly                `json:"plain,omitempty"`
	// Terms has the last cut of each of the latest terms of office, among the cuts before Replay.
	Terms     []Point   `json:"terms,omitempty"`
	Replayed  Replayed  `json:"replayed,omitzero"`
	Inherited Inherited `json:"inherited,omitzero"`
	// Contested is the time before which data must have arrived, to be in a model that the region does not know to count.
	// That is when the group last opened, which may have been from a snapshot, or when it last gave up a model.
	Contested int64 `json:"contested,omitempty"`
	// TookOver means that the region has taken over fingerprints, and has yet to hear that their models count. All contested data waits.
	TookOver bool `json:"took_over,omitempty"`
	// Cleared is the bytes of which the Consumed records say all that the center has counted. A range that is Found waits to be in it.
	Cleared coverage.Ranges `json:"cleared,omitempty"`
	// AwaitLost has the windows whose Consumed records release 1672ed94 kept in case a lost segment turns up.
	AwaitLost []int64 `json:"await_lost,omitempty"`
	// Interrupted means that the shards make checkpoints of Next. A tenure was lost while it waited for its commit, or the commit before needed a checkpoint.
	Interrupted bool `json:"interrupted,omitempty"`
	// OnlyOnce means that a single loss is all that has interrupted it. See WantsCheckpoint.
	OnlyOnce bool `json:"only_once,omitempty"`
	// NoRoom means that the disks could not take what Next sets aside, so new tenures leave that in its segments, as Skipped.
	NoRoom bool `json:"no_room,omitempty"`
	// UnblankedUntil keeps Snapshot.UnblankedUntil once those cuts are deleted.
	UnblankedUntil int64 `json:"unblanked_until,omitempty"`

	Assignments []Assignment `json:"tenures"` // every partition is in exactly one
	Issued      uint64       `json:"issued"`  // the highest tenure id so far
}

// Assignment gives partitions to one session of one node, which starts on them from
// the State that first shows the assignment. An assignment is replaced, and never changes but to FromCheckpoint.
type Assignment struct {
	ID         uint64              `json:"id"`
	Node       string              `json:"node"` // the member's name
	Session    string              `json:"session"`
	Partitions record.PartitionSet `json:"partitions"`
}

// Share is the part of the region's traces that the assignment has.
func (t Assignment) Share() float64 { return float64(t.Partitions.Len()) / record.Partitions }

// UnreadRange is where some shard left a segment unread. It is cut again from there.
type UnreadRange struct {
	From  int64 `json:"from"`
	Since int64 `json:"since"` // the earliest that those bytes can have been acknowledged
}

var format = codec.Format{Name: "region record", Magic: "TFRR", Version: 7, Oldest: 1}

const (
	prefix            = "region/"
	stateKey          = prefix + "state"
	positionPrefix    = prefix + "cut/"
	fingerprintPrefix = prefix + "fingerprints/"
	checkpointPrefix  = prefix + "checkpoint/"
)

func (c *Position) key() string     { return fmt.Sprintf("%s%020d", positionPrefix, c.Seq) }
func (f *Fingerprints) key() string { return fmt.Sprintf("%s%020d", fingerprintPrefix, f.Window) }

// Put returns the write of s.
func (s *State) Put() coord.Op { return coord.Put(stateKey, format.WrapJSON(s)) }

// Put returns the write of c.
func (c *Position) Put() coord.Op { return coord.Put(c.key(), format.WrapJSON(c)) }

// Absent holds if no log position has c's number.
func (c *Position) Absent() coord.Cond { return coord.Unchanged(c.key(), 0) }

// DeleteEarlier returns the removal of all log positions before c.
func (c *Position) DeleteEarlier() coord.Op { return coord.DeleteRange(positionPrefix, c.key()) }

// Put returns the write of f.
func (f *Fingerprints) Put() coord.Op { return coord.Put(f.key(), format.WrapJSON(f)) }

// Delete returns the removal of f, but not of its files.
func (f *Fingerprints) Delete() coord.Op { return coord.Delete(f.key()) }

// WholeBefore returns a time, no later than since, before which all that arrived is in committed models.
// The digests of the windows that end by then are of requests that were counted whole, and that came before since.
func (s *State) WholeBefore(since int64) int64 {
	times := []int64{since, s.Next}
	for _, skip := range s.Skipped {
		times = append(times, skip.Since)
	}
	for _, f := range s.Deferred {
		times = append(times, f.Arrivals...)
	}
	return slices.Min(times)
}
