package store

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"
	"time"
)

// A file needs syncedCopies, and any further copy is spare. A node keeps spare copies only within its
// share, so they never take the room of a needed one. Nodes with room then take what it gave up.

// overFor is how long a node may be over its share before it gives up copies. Expiry follows a new file sooner.
const overFor = 3 * time.Second

// SetShare sets the bytes beyond which this node keeps no spare copies. Zero means no limit.
func (s *Store) SetShare(bytes int64) { s.share.Store(bytes) }

// fits reports whether more bytes leave this node within its share.
func (s *Store) fits(more int64) bool {
	share := s.share.Load()
	return share == 0 || s.Bytes()+more <= share
}

// hasRoomFor reports whether this node may take so many more bytes for a needed copy, even past its share. It leaves
// half of the room there to new files, or a node that is too small for all that the others held could confirm none.
func (s *Store) hasRoomFor(more int64) bool {
	free, _ := freeRoom(s.copies.disk) // an error leaves none
	return s.fits(more) || s.Bytes()+more-s.share.Load() <= free-more
}

// leavesRoom is hasRoomFor, and tells the operator if there is none.
func (r *repairer) leavesRoom(more int64) bool {
	if r.hasRoomFor(more) {
		return true
	}
	free, _ := freeRoom(r.copies.disk)
	r.complain.Do(func() {
		slog.Warn("Some stored files stay short of a second copy, as this node keeps its remaining room for new ones. It awaits another node or more disk, or `tracefold forget` for a node that is gone, after which history expires to fit", "free_bytes", free)
	})
	return false
}

// shed gives up spare copies until this node is within its share.
func (r *repairer) shed(ctx context.Context) {
	if r.fits(0) {
		r.fitted = time.Now()
	}
	if !r.over() {
		return
	}
	excess := r.Bytes() - r.share.Load()
	var tasks []task
	for _, t := range r.spares() {
		if excess <= 0 {
			break
		}
		tasks, excess = append(tasks, t.task), excess-t.diskSize()
	}
	for batch := range slices.Chunk(tasks, repairBatch) {
		r.perform(ctx, batch)
	}
}

// over reports whether this node has been over its share for overFor.
func (r *repairer) over() bool { return !r.fits(0) && time.Since(r.fitted) >= overFor }

// spare is a copy that this node could give up.
type spare struct {
	task
	zones int   // that the file stays in
	taker int64 // the bytes on the emptiest node that lacks the file
}

// spares returns this node's spare copies: first those whose files stay in the most zones, then those likeliest to find room.
func (r *repairer) spares() (list []spare) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	g, bytes := r.members, map[string]int64{}
	for _, rec := range r.records {
		for _, id := range rec.holders {
			bytes[id] += rec.Size
		}
	}
	for name, rec := range r.records {
		if c := g.census(rec); !c.mine || g.self.Draining || c.live <= syncedCopies {
			continue
		}
		zones, taker := map[string]bool{}, int64(math.MaxInt64)
		for _, m := range g.live {
			switch {
			case m.Draining || m.ID == g.self.ID:
			case slices.Contains(rec.holders, m.ID):
				zones[m.Zone] = true
			default:
				taker = min(taker, bytes[m.ID])
			}
		}
		list = append(list, spare{task{name, rec, leave}, len(zones), taker})
	}
	slices.SortFunc(list, func(a, b spare) int { return cmp.Or(b.zones-a.zones, cmp.Compare(a.taker, b.taker)) })
	return list
}
