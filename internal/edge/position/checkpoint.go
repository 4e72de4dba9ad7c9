package position

import (
	"fmt"
	"slices"

	"tracefold/internal/node/coord"
)

// FromCheckpoint is the Session of an assignment whose node is gone, and whose Checkpoint stands in for it until the commit.
const FromCheckpoint = "checkpoint"

// Checkpoint names a stored file with all that a tenure has made of a sealed window, so that it outlasts the tenure's node.
type Checkpoint struct {
	Assignment uint64    `json:"tenure"`
	Window     int64     `json:"window"`
	SealAt     int64     `json:"seal_at"` // by the grace that its node had
	Name       string    `json:"name"`
	Chunks     [][]int64 `json:"chunks"` // their sizes, by slot. They begin the file, in that order
	Size       int64     `json:"size"`
	// Fingerprints is the size of the fingerprint file, which follows the chunks.
	Fingerprints int64 `json:"fingerprints,omitempty"`
}

// Checkpoint returns a tenure's checkpoint of the next window, or nil.
func (s *Snapshot) Checkpoint(tenure uint64) *Checkpoint {
	if i := slices.IndexFunc(s.Checkpoints, func(c *Checkpoint) bool { return c.Assignment == tenure && c.Window == s.State.Next }); i >= 0 {
		return s.Checkpoints[i]
	}
	return nil
}

func (c *Checkpoint) key() string {
	return fmt.Sprintf("%s%020d-%d", checkpointPrefix, c.Window, c.Assignment)
}

func (c *Checkpoint) decode(value []byte) error { return format.UnwrapJSON(value, c) }

// Put returns the write of c.
func (c *Checkpoint) Put() coord.Op { return coord.Put(c.key(), format.WrapJSON(c)) }

// Delete returns the removal of c, but not of its file.
func (c *Checkpoint) Delete() coord.Op { return coord.Delete(c.key()) }
