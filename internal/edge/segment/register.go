package segment

import (
	"context"
	"maps"
)

// Register says how much of some writers' segments was committed at one moment. It holds without etcd's records.
//
// A writer registers its segments in order, and a record is deleted only once all of its segment is committed.
type Register struct {
	Latest  map[string]uint64 `json:"latest"`  // by writer: the Seq up to which a segment without an offset was deleted
	Offsets map[ID]int64      `json:"offsets"` // before which all is committed
}

// Committed returns the offset before which all of a segment was committed, and whether r tells.
func (r Register) Committed(id ID) (offset int64, known bool) {
	named, _ := recordOf(id)
	latest, known := r.Latest[named.Writer]
	offset, listed := r.Offsets[id]
	if known && !listed && named.Seq <= latest {
		offset = unbounded
	}
	return offset, known
}

// Knows reports whether r tells how much of a segment was committed.
func (r Register) Knows(id ID) bool { return r.Latest[id.Writer()] != 0 }

// Register returns the present one, given what is committed of each segment that has a record.
// It knows the writers from before a loss of etcd's data only if former does, and until their segments are dropped.
func (n *Node) Register(ctx context.Context, former Register, committed func(ID) int64) (Register, error) {
	records, err := listRecords(ctx, n.cluster)
	now := Register{map[string]uint64{}, map[ID]int64{}}
	maps.Copy(now.Offsets, former.Offsets)
	unknown := map[string]bool{}
	for _, r := range records {
		id := r.id()
		before, known := former.Committed(id)
		if now.Offsets[id] = max(before, r.Counted); !r.Spent {
			now.Offsets[id] = max(now.Offsets[id], committed(id))
		}
		switch {
		case known && r.Spent:
		case known:
			now.Latest[r.Writer] = former.Latest[r.Writer]
		case n.OfThisEpoch(id) && (r.Since == 0 || r.GivenUp):
			now.Latest[r.Writer] = max(now.Latest[r.Writer], r.Seq)
		default:
			unknown[r.Writer] = true
		}
	}
	maps.DeleteFunc(now.Latest, func(writer string, _ uint64) bool { return unknown[writer] })
	maps.DeleteFunc(now.Offsets, func(id ID, _ int64) bool { return !now.Knows(id) })
	return now, err
}
