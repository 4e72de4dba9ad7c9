package position

import (
	"fmt"
	"sort"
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
	Window     int64         `json:"window"`
	Accepting  time.Duration `json:"accepting"` // at the seal
	File       dedup.File    `json:"file"`
	LabelBytes int64         `json:"label_bytes,omitempty"`
	// TakenOver says that the file is of another history. Window is then only its place.
	TakenOver bool `json:"taken_over,omitempty"`
	// AtCenter means that the region's disks do not have the file, and the center's should.
	AtCenter bool `json:"at_center,omitempty"`
}

func (d *Digests) key() string { return fmt.Sprintf("%s%020d", digestPrefix, d.Window) }

func (d *Digests) decode(value []byte) error { return format.UnwrapJSON(value, d) }

// Bytes is what one copy of the file takes of the region's disks.
func (d *Digests) Bytes() int64 {
	if d.AtCenter {
		return 0
	}
	return d.File.Size + d.LabelBytes
}

// Absent holds if no record has d's window.
func (d *Digests) Absent() coord.Cond { return coord.Unchanged(d.key(), 0) }

// Put returns the write of d.
func (d *Digests) Put() coord.Op { return coord.Put(d.key(), format.WrapJSON(d)) }

// Delete returns the removal of d, but not of its file.
func (d *Digests) Delete() coord.Op { return coord.Delete(d.key()) }

// OldDigests returns the first of s.Digests, which intake must look in. The fingerprints of their windows may be gone by the
// time that a shard reads a request that comes now. Half of the duplicate horizon leaves ample time for the later ones.
func (s *Snapshot) OldDigests() []*Digests {
	all := s.Digests
	return all[:sort.Search(len(all), func(i int) bool { return s.Last().Accepting-all[i].Accepting < KeepFingerprints/2 })]
}

// DigestBytes is the size of all files of digests, each counted once.
func (s *Snapshot) DigestBytes() (n int64) {
	for _, d := range s.Digests {
		n += d.Bytes()
	}
	return n
}
