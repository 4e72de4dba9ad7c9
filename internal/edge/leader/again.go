package leader

import (
	"time"

	"tracefold/internal/edge/position"
)

// Many minutes of the log can be skipped, and to read them again all at once would stall the region. So skipped segments
// are published again only while little of that is unread.
const (
	// againBytes is that amount for one writer, whose holder keeps the bytes in memory until every shard has asked for its part.
	// It is also the amount for a small region.
	againBytes = 32 << 20
	// againPerNode is the amount for a large region, for each node that has shards. They share the reading.
	againPerNode = 8 << 20
)

// rereads counts the bytes that were published again and are still unread.
type rereads struct {
	room     int64
	byWriter map[string]int64
}

// unreadAgain counts what a shard with that lag has yet to come to, in a region where so many nodes have shards.
func unreadAgain(snap *position.Snapshot, lag time.Duration, nodes int) *rereads {
	a := &rereads{room: max(againBytes, int64(nodes)*againPerNode), byWriter: map[string]int64{}}
	for _, c := range snap.Positions {
		for _, r := range c.Ranges {
			if r.Again && time.Duration(snap.Last().Time-c.Since) < lag {
				a.add(r)
			}
		}
	}
	return a
}

func (a *rereads) add(r position.Range) {
	a.room -= r.To - r.From
	a.byWriter[r.Writer] += r.To - r.From
}

// hasRoom reports whether another segment of a writer may be published again.
func (a *rereads) hasRoom(writer string) bool { return a.room > 0 && a.byWriter[writer] < againBytes }
