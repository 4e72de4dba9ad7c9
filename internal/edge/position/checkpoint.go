package position

import (
	"fmt"
	"reflect"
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

// cheapCheckpoint is the most bytes of chunks that a tenure stores after a single death.
const cheapCheckpoint = 16 << 20

// WantsCheckpoint reports whether a tenure should store the next window, given the bytes of its chunks. Most deaths come alone.
// Three copies of a busy shard's window take more cores and disk than the replay that the commit waits for, so those need a second death.
func (s *State) WantsCheckpoint(bytes int64) bool {
	return s.Interrupted && (!s.OnlyOnce || bytes <= cheapCheckpoint)
}

// StandsIn reports whether a tenure's node is gone, and its checkpoint has taken its place.
func (s *Snapshot) StandsIn(tenure uint64) bool {
	return s.Checkpoint(tenure) != nil && slices.ContainsFunc(s.State.Assignments, func(t Assignment) bool { return t.ID == tenure && t.Session == FromCheckpoint })
}

// StandIns returns for how many tenures a checkpoint stands in.
func (s *State) StandIns() (n int) {
	for _, t := range s.Assignments {
		if t.Session == FromCheckpoint {
			n++
		}
	}
	return n
}

// SameWork reports whether later is s, but for checkpoints that have come to stand in. The next window's model is then the same.
func (s *State) SameWork(later *State) bool {
	same := *later
	same.Assignments = s.Assignments
	return reflect.DeepEqual(*s, same) && slices.EqualFunc(s.Assignments, later.Assignments, func(was, is Assignment) bool {
		if is.Session == FromCheckpoint {
			was.Session = FromCheckpoint
		}
		return was == is
	})
}

func (c *Checkpoint) key() string {
	return fmt.Sprintf("%s%020d-%d", checkpointPrefix, c.Window, c.Assignment)
}

func (c *Checkpoint) decode(value []byte) error { return format.UnwrapJSON(value, c) }

// Put returns the write of c.
func (c *Checkpoint) Put() coord.Op { return coord.Put(c.key(), format.WrapJSON(c)) }

// Delete returns the removal of c, but not of its file.
func (c *Checkpoint) Delete() coord.Op { return coord.Delete(c.key()) }
