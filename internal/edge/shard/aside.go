package shard

import (
	"encoding/binary"
	"maps"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/span/record"
)

var asideFormat = codec.Format{Name: "file of records set aside", Magic: "TFSA", Version: 1}

// asideFrameBytes is the size at which records are compressed as one frame.
const asideFrameBytes = 1 << 20

// aside holds the open window's records that could not be checked for duplicates.
type aside struct {
	byWindow map[int64]*asideGroup // of their arrival
	bytes    int                   // of frames
}

type asideGroup struct {
	since   int64 // the earliest that a record can have been acknowledged
	arrived int64 // when one did, in the same window as all the others
	frames  [][]byte
	loose   record.Loose
}

// into returns where to put a record that arrived in a window, and was acknowledged after since.
func (s *aside) into(window, since, arrived int64) *record.Loose {
	g := s.byWindow[window]
	if g == nil {
		if g = (&asideGroup{since: since, arrived: arrived}); s.byWindow == nil {
			s.byWindow = map[int64]*asideGroup{}
		}
		s.byWindow[window] = g
	}
	if g.since = min(g.since, since); g.loose.Size() > asideFrameBytes {
		g.frames = append(g.frames, g.loose.Frame(g.arrived))
		s.bytes += len(g.frames[len(g.frames)-1])
	}
	return &g.loose
}

// take empties s. It returns the file of its records and their times of arrival, or nil if it had none.
func (s *aside) take() (file []byte, arrivals []int64) {
	for _, window := range slices.Sorted(maps.Keys(s.byWindow)) {
		g := s.byWindow[window]
		for _, frame := range append(g.frames, g.loose.Frame(g.arrived)) {
			file = codec.AppendBytes(binary.AppendVarint(file, g.since), frame)
		}
		arrivals = append(arrivals, g.since)
	}
	if *s = (aside{}); file == nil {
		return nil, nil
	}
	return asideFormat.Wrap(nil, file), arrivals
}

// resume reads some partitions' records from a file that take made. It passes them all on
// at once, as the window that takes them must be the one that says so.
func (a *assembler) resume(file []byte, partitions record.PartitionSet) error {
	body, err := asideFormat.Unwrap(file)
	if err != nil {
		return err
	}
	// Apart from the traces that are being gathered, which may have more spans to come.
	gathering, active := a.pending, a.active
	defer func() { a.pending, a.active = gathering, active }()
	a.pending = newPending()
	for r := codec.NewReader(body); r.Len() > 0; {
		since, frame := r.Varint(), r.Bytes()
		if r.Err() != nil {
			return r.Err()
		}
		slice, err := record.AppendSlice(nil, func(yield func([]byte, error) bool) { yield(frame, nil) }, partitions, nil)
		if err != nil {
			return err
		}
		a.since, a.active = since, []arrivals{{time: a.now}}
		err = a.decode(record.NewDecoder(), slice, a.passProfile)
		if a.pass(a.waiting(a.active[0]), false); err != nil {
			return err
		}
	}
	return nil
}
