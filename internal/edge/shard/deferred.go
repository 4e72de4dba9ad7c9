package shard

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"tracefold/internal/base/codec"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/node/peer"
	"tracefold/internal/span/record"
)

var deferredFormat = codec.Format{Name: "file of records set aside", Magic: "TFSA", Version: 1}

// ErrNoRoom means that a commit lacks room on the disks, and may fit without its files of records set aside.
var ErrNoRoom = peer.Sentinel("shard/no-room", "the disks have no room for records that are set aside")

// BlameDeferred returns an error in storing some results or their model, as ErrNoRoom if it is that.
func BlameDeferred(err error, results ...Result) error {
	if errors.Is(err, syscall.ENOSPC) && slices.ContainsFunc(results, func(r Result) bool { return r.Deferred != nil }) {
		return fmt.Errorf("%w: %w", ErrNoRoom, err)
	}
	return err
}

// deferredFrameBytes is the size at which records are compressed as one frame.
const deferredFrameBytes = 1 << 20

// deferred holds the open window's records that could not be checked for duplicates.
type deferred struct {
	byWindow  map[int64]*deferredGroup // of their arrival
	writers   position.Writers
	bytes     int                 // of frames
	stretches map[segment.ID]Skip // that have them all, unless a file was resumed
}

type deferredGroup struct {
	since   int64 // the earliest that a record can have been acknowledged
	arrived int64 // when one did, in the same window as all the others
	frames  [][]byte
	loose   record.Loose
}

// into returns where to put a record that arrived in a window, and was acknowledged after since.
func (s *deferred) into(window, since, arrived int64) *record.Loose {
	g := s.byWindow[window]
	if g == nil {
		if g = (&deferredGroup{since: since, arrived: arrived}); s.byWindow == nil {
			s.byWindow = map[int64]*deferredGroup{}
		}
		s.byWindow[window] = g
	}
	if g.since = min(g.since, since); g.loose.Size() > deferredFrameBytes {
		g.frames = append(g.frames, g.loose.Frame(g.arrived))
		s.bytes += len(g.frames[len(g.frames)-1])
	}
	return &g.loose
}

// cameFrom widens the stretch of a record's segment to take it in.
func (s *deferred) cameFrom(from *stretch) {
	if from == nil {
		return
	}
	if s.stretches == nil {
		s.stretches = map[segment.ID]Skip{}
	}
	old := cmp.Or(s.stretches[from.Segment], from.Skip)
	s.stretches[from.Segment] = Skip{from.Segment, min(old.From, from.From), min(old.Since, from.Since)}
}

// leave empties s, and returns where its records can be read again.
func (s *deferred) leave() []Skip {
	skips := slices.Collect(maps.Values(s.stretches))
	*s = deferred{}
	return skips
}

// take empties s. It returns the file of its records and their times of arrival, or nil if it had none.
func (s *deferred) take() (file []byte, arrivals []int64) {
	for _, window := range slices.Sorted(maps.Keys(s.byWindow)) {
		g := s.byWindow[window]
		for _, frame := range append(g.frames, g.loose.Frame(g.arrived)) {
			file = codec.AppendBytes(binary.AppendVarint(file, g.since), frame)
		}
		arrivals = append(arrivals, g.since)
	}
	if *s = (deferred{}); file == nil {
		return nil, nil
	}
	return deferredFormat.Wrap(nil, file), arrivals
}

// resume reads some partitions' records from a file that take made. It passes them all on
// at once, as the window that takes them must be the one that says so.
func (a *assembler) resume(file []byte, partitions record.PartitionSet) error {
	body, err := deferredFormat.Unwrap(file)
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
		a.since, a.stretch, a.resends, a.active = since, nil, nil, []arrivals{{time: a.now}}
		err = a.decode(record.NewDecoder(), slice, a.passProfile)
		if a.pass(a.waiting(a.active[0]), false); err != nil {
			return err
		}
	}
	return nil
}
