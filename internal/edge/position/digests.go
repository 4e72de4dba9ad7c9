package position

import (
	"fmt"
	"slices"
	"time"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/node/coord"
)

// DigestsDir begins the names of stored files of digests.
const DigestsDir = "digests/"

const digestPrefix = prefix + DigestsDir

// Digests names the file with a digest of each request that the shards read for one committed window.
// It is some hundreds of times smaller than the window's Fingerprints, and stays when those have had to go.
type Digests struct {
	Window    int64         `json:"window"`
	Accepting time.Duration `json:"accepting"` // at the seal
	File      dedup.File    `json:"file"`
	// AtCenter means that the region's disks no longer have the file, and the center's should.
	AtCenter bool `json:"at_center,omitempty"`
}

func (d *Digests) key() string { return fmt.Sprintf("%s%020d", digestPrefix, d.Window) }

func (d *Digests) decode(value []byte) error { return format.UnwrapJSON(value, d) }

// Put returns the write of d.
func (d *Digests) Put() coord.Op { return coord.Put(d.key(), format.WrapJSON(d)) }

// Absent holds if no record has d's window.
func (d *Digests) Absent() coord.Cond { return coord.Unchanged(d.key(), 0) }

// Delete returns the removal of d, but not of its file.
func (d *Digests) Delete() coord.Op { return coord.Delete(d.key()) }

// OldDigests returns the first of s.Digests, which intake must look in. The fingerprints of their windows may be gone by the
// time that a shard reads a request that comes now. Half of the duplicate horizon leaves ample time for the later ones.
func (s *Snapshot) OldDigests() []*Digests {
	for i, d := range slices.Backward(s.Digests) {
		if d.AtCenter || s.Last().Accepting-d.Accepting >= KeepFingerprints/2 {
			return s.Digests[:i+1]
		}
	}
	return nil
}

// DigestBytes is the size of the files of digests that the region has, each counted once.
func (s *Snapshot) DigestBytes() (n int64) {
	for _, d := range s.Digests {
		if !d.AtCenter {
			n += d.File.Size
		}
	}
	return n
}
