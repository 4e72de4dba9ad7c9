package cut

import (
	"fmt"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/segment"
	"tracefold/internal/node/coord"
	"tracefold/internal/span/record"
)

// State is how far a region is committed, and who works on the rest.
//
// Everything in the cuts before Replay is in a committed model, or in a Doubt.
// Later cuts may be partly committed. The fingerprint files say which part, so
// a shard that replays from Replay counts exactly what is left.
type State struct {
	Window time.Duration `json:"window"`
	Next   int64         `json:"next"`   // the first window that is not committed
	Replay uint64        `json:"replay"` // the first cut at or after Next; earlier ones are deleted
	// Base is how much of each segment lies in the cuts before Replay.
	Base    map[segment.ID]int64 `json:"base,omitempty"`
	Doubts  map[segment.ID]Doubt `json:"doubts,omitempty"`
	Tenures []Tenure             `json:"tenures"` // every partition is in exactly one
	Issued  uint64               `json:"issued"`  // the highest tenure id so far
}

// Tenure gives partitions to one session of one node, which starts on them from
// the State that first shows the tenure. A tenure never changes: it is replaced.
type Tenure struct {
	ID         uint64              `json:"id"`
	Node       string              `json:"node"` // the member's name
	Session    string              `json:"session"`
	Partitions record.PartitionSet `json:"partitions"`
}

// Doubt is a segment for which windows went out as incomplete. It ends once
// the segment's data is committed, or is known to be lost.
type Doubt struct {
	From      int64         `json:"from"` // the time marked incomplete
	To        int64         `json:"to"`
	Accepting time.Duration `json:"accepting"` // when it began; fingerprints of that time are kept
	After     uint64        `json:"after"`     // only a later cut can end it
	// Unread, if set, is the offset from which some shard skipped the segment.
	Unread *int64 `json:"unread,omitempty"`
	// Deferred means that reading it again is of no use while a fingerprint file is away.
	Deferred bool `json:"deferred,omitempty"`
	Lost     bool `json:"lost,omitempty"` // the windows are marked for good
}

// Fingerprints lists the files of the duplicate index for one committed window.
type Fingerprints struct {
	Window    int64             `json:"window"`
	Accepting time.Duration     `json:"accepting"` // at the seal
	Files     []FingerprintFile `json:"files"`
	// Reach is how long before Accepting the oldest data arrived, if the window
	// counted any that had been in doubt.
	Reach time.Duration `json:"reach,omitempty"`
}

// FingerprintFile is one tenure's file.
type FingerprintFile struct {
	dedup.File
	Partitions record.PartitionSet `json:"partitions"`
}

var format = codec.Format{Name: "region record", Magic: "TFRR", Version: 1}

const (
	prefix            = "region/"
	stateKey          = prefix + "state"
	cutPrefix         = prefix + "cut/"
	fingerprintPrefix = prefix + "fingerprints/"
)

func (c *Cut) key() string          { return fmt.Sprintf("%s%020d", cutPrefix, c.Seq) }
func (f *Fingerprints) key() string { return fmt.Sprintf("%s%020d", fingerprintPrefix, f.Window) }

// Put returns the write of s.
func (s *State) Put() coord.Op { return coord.Put(stateKey, format.WrapJSON(s)) }

// Put returns the write of c.
func (c *Cut) Put() coord.Op { return coord.Put(c.key(), format.WrapJSON(c)) }

// Absent holds if no cut has c's number.
func (c *Cut) Absent() coord.Cond { return coord.Unchanged(c.key(), 0) }

// Delete returns the removal of c.
func (c *Cut) Delete() coord.Op { return coord.Delete(c.key()) }

// Put returns the write of f.
func (f *Fingerprints) Put() coord.Op { return coord.Put(f.key(), format.WrapJSON(f)) }

// Delete returns the removal of f, but not of its files.
func (f *Fingerprints) Delete() coord.Op { return coord.Delete(f.key()) }
