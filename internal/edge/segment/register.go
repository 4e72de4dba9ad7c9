package segment

// Register says how much of some writers' segments was committed at one moment. It holds without etcd's records. Only release 1672ed94 made them.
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
