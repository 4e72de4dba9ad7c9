package edge

import (
	"cmp"
	"slices"

	"tracefold/internal/base/background"
	"tracefold/internal/edge/position"
	"tracefold/internal/model"
	"tracefold/internal/node/config"
)

// Shares of a node's disk, in percent. Segments and fingerprints have the rest.
const (
	spoolShare   = 15
	keysShare    = 15
	recallShare  = 10
	digestShare  = 5  // which the digests of requests keep however full the disk is; they may take more while there is room
	reserveShare = 10 // for etcd, and for committing what is already acknowledged
)

// budget is how a node divides its disk, its memory and the link.
type budget struct {
	spool   int64 // this node's copies
	keys    int64 // likewise, of the spool's reserves
	digests int64 // likewise, of requests' digests
	recall  int64
	data    int64 // segments, fingerprints, spool and keys together; intake pushes back past it
	reserve int64 // intake also pushes back when the disk has less free

	// Most memory is divided as it is needed, by env.Memory. These parts have fixed bounds.
	tables int64 // sizes the shards' tables, together; see model.Config
	frames int64 // new ones, which shards then need not read from the disk
	// waiting is for chunks and fingerprints until their commit. More of them go to the disk.
	waiting   int64
	keysInUse int64 // the shipper's, for answering the center
	threads   int

	link model.Budget
}

func newBudget(cfg config.Node) budget {
	disk, memory := int64(cfg.DiskBytes), int64(cfg.MemoryBytes)
	const laneMemory = 2 << 30
	lanes := max(min(background.Cores()/2, int(memory/laneMemory/2)), 1)
	return budget{
		spool:   disk / 100 * spoolShare,
		keys:    disk / 100 * keysShare,
		digests: disk / 100 * digestShare,
		recall:  min(disk/100*recallShare, cmp.Or(int64(cfg.RecallBytes), disk)),
		data:    disk / 100 * (100 - recallShare - reserveShare),
		reserve: min(disk/100*reserveShare, 2<<30),
		tables:  memory / 16 * 3, frames: memory / 32, waiting: memory / 16, keysInUse: memory / 16, threads: lanes,
		link: model.LinkBudget(int64(cfg.LinkRate), cfg.Window),
	}
}

// keepFree returns the free space below which intake pushes back, given what the coming commits will store.
// Segments go only after those, so a disk with less could never be freed.
func (b budget) keepFree(toStore int64) int64 { return max(b.reserve, b.reserve/4*3+toStore) }

// storedBytes is the most that a commit stores of a span, beside the model: its fingerprint, its keys and its request's digest.
const storedBytes = 48

// storedPart returns the part of their size that commits will store of some cuts, at most. A cut counts whole
// if it does not say how many spans it has, or if it has some from before its time.
func storedPart(cuts []*position.Position) float64 {
	var all, stored int64
	for _, c := range cuts {
		bytes := c.Bytes()
		if all += bytes; c.Taken > 0 && !slices.ContainsFunc(c.Ranges, func(r position.Range) bool { return r.Since != 0 }) {
			bytes = min(bytes, c.Taken*storedBytes)
		}
		stored += bytes
	}
	return float64(stored+1) / float64(all+1)
}

// idleSwing is how much the use of an idle node's disk varies: each probe that starts a segment takes a block, until the next commit.
const idleSwing = 6 * 4096

// refuses reports whether a node with so much room left on a disk takes no new data, given whether it refused a moment ago.
// A refusal ends only with room to go on for a while. Otherwise the next few blocks would start it again.
func refuses(refused bool, room, disk int64) bool {
	return room < 0 || refused && room < roomToResume(disk)
}

func roomToResume(disk int64) int64 { return disk/100 + idleSwing }
