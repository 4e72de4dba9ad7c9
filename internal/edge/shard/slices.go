package shard

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/edge/segment"
	"tracefold/internal/span/record"
)

const (
	slicePath = "/shard/slice"
	diskReads = 4 // at a time
	// keepSplit is how long a split range is kept. It covers how far shards drift apart at a seal, or in a replay.
	keepSplit = 30 * time.Second
)

type rangeKey struct {
	Segment  segment.ID `json:"segment"`
	From, To int64
}

// sliceRequest asks a holder for some partitions' records in one range.
type sliceRequest struct {
	Range      rangeKey            `json:"range"`
	Position   uint64              `json:"cut"` // that has the range
	Partitions record.PartitionSet `json:"partitions"`
	Have       record.Have         `json:"have"`
	// Definitions asks for those of the segment before the range too.
	Definitions bool `json:"definitions"`
	// Pick says that splitting the range for all owners would not pay.
	Pick bool `json:"pick"`
	// Holed asks for the frames that are left of a segment which has lost some, and for the definitions of its neighbours.
	Holed bool `json:"holed,omitempty"`
	// CountedBy, if set, asks for no slice, but for the range's resends: see findResends.
	CountedBy int64 `json:"counted_by,omitempty"`
	// Behind says that the log position is too old for its ranges to be in memory.
	Behind bool `json:"behind,omitempty"`
	// Ahead has the partitions whose owners have read the range already. It is empty, except in a replay.
	Ahead record.PartitionSet `json:"ahead,omitzero"`
}

// unread returns the partitions for which the range may still be asked.
func (r sliceRequest) unread() record.PartitionSet {
	return record.AllPartitions().Without(r.Ahead.Without(r.Partitions))
}

// slicer serves slices of this node's copies of segments.
type slicer struct {
	segments *segment.Node
	// Shards that are behind have a wider queue of their own. Their ranges come from the disk, so their requests mostly
	// wait.
	queue, behind background.Queue
	// Shards that replay share a separate cache of splits, from which newer log positions push nothing out.
	splits, replays splits
}

// newSlicer returns one that keeps at most so many bytes of split ranges.
func newSlicer(segments *segment.Node, bytes int64) *slicer {
	return &slicer{
		segments: segments, queue: background.NewQueue(background.Cores() / 2), behind: background.NewQueue(diskReads),
		splits:  splits{kept: map[rangeKey]*split{}, most: bytes - bytes/6},
		replays: splits{kept: map[rangeKey]*split{}, most: bytes / 6},
	}
}

// appendSlice appends the answer to req.
func (s *slicer) appendSlice(ctx context.Context, dst []byte, req sliceRequest) (_ []byte, err error) {
	key, read := req.Range, s.segments.Frames
	if req.Holed {
		read = s.segments.FramesLeft
		dst, err = background.Compute(ctx, s.queue, func() ([]byte, error) {
			return record.AppendDefinitions(dst, s.segments.FramesNear(key.Segment), req.Have)
		})
		if err != nil {
			return nil, err
		}
	}
	queue := s.queue
	if req.Behind {
		queue = s.behind
	}
	if req.Definitions {
		dst, err = background.Compute(ctx, queue, func() ([]byte, error) {
			return record.AppendDefinitions(dst, read(key.Segment, 0, key.From), req.Have)
		})
		if err != nil {
			return nil, err
		}
	}
	frames := read(key.Segment, key.From, key.To)
	var sp *split
	if !req.Pick {
		sp = s.split(ctx, queue, req, frames)
	}
	if sp == nil {
		dst = slices.Grow(dst, int(min(max(key.To-key.From, 0), 64<<20))*min(req.Partitions.Len()*9/8+4, record.Partitions)/record.Partitions) // about its share
		return background.Compute(ctx, queue, func() ([]byte, error) { return record.AppendSlice(dst, frames, req.Partitions, req.Have) })
	}
	r, err := sp.get()
	if err != nil {
		s.splits.forget(key) // the copy may catch up
		s.replays.forget(key)
		return nil, err
	}
	return r.Append(dst, req.Partitions, req.Have), nil
}

// split returns the split of req's range, or nil if there is no room for one.
func (s *slicer) split(ctx context.Context, queue background.Queue, req sliceRequest, frames iter.Seq2[[]byte, error]) *split {
	shared := &s.splits
	if !req.Ahead.Empty() {
		shared = &s.replays
	}
	return shared.take(req, func() (*record.Range, error) { // for all owners, so it outlasts this one's patience
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
		defer cancel()
		return background.Compute(ctx, queue, func() (*record.Range, error) {
			r, err := record.Split(frames)
			if err == nil {
				r.Keep(req.unread())
			}
			return r, err
		})
	})
}

// answer may append to buf.
func (n *Node) answer(ctx context.Context, buf []byte, req sliceRequest) ([]byte, error) {
	if req.CountedBy != 0 {
		return n.findResends(ctx, resendsKey{req.Range, req.CountedBy})
	}
	defer n.readAhead(ctx, req)
	return n.slicer.appendSlice(ctx, buf, req)
}

func (n *Node) serveSlice(ctx context.Context, req sliceRequest) ([]byte, error) {
	return n.answer(ctx, nil, req)
}

// splits caches ranges that have been split by partition, for the shards that have yet to ask for them.
type splits struct {
	mu    sync.Mutex
	kept  map[rangeKey]*split
	bytes int64
	most  int64 // of segments, like bytes
}

type split struct {
	get      func() (*record.Range, error)
	position uint64
	bytes    int64
	has      record.PartitionSet
	wanted   record.PartitionSet // not asked for yet
	expiry   *time.Timer
}

// take returns the split of req's range, which build makes if it is new. It returns
// nil if there is no room for one: later log positions come first, as most owners are up to date.
func (s *splits) take(req sliceRequest, build func() (*record.Range, error)) *split {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := req.Range
	sp := s.kept[key]
	if sp == nil {
		has := req.unread()
		bytes := (key.To - key.From) * int64(has.Len()) / record.Partitions
		if !s.makeRoom(bytes, req.Position) {
			return nil
		}
		sp = &split{once(build), req.Position, bytes, has, has, time.AfterFunc(keepSplit, func() { s.forget(key) })}
		s.kept[key] = sp
		s.bytes += bytes
	}
	if !req.Partitions.Without(sp.has).Empty() { // it was split for the replay after another death
		return nil
	}
	if sp.wanted = sp.wanted.Without(req.Partitions); sp.wanted.Empty() {
		s.remove(key)
	}
	return sp
}

// once is sync.OnceValues, but its callers wait on a channel. To wait on a mutex for a disk would stop a simulation's clock.
func once(build func() (*record.Range, error)) func() (*record.Range, error) {
	turn, get := make(chan struct{}, 1), sync.OnceValues(build)
	return func() (*record.Range, error) {
		turn <- struct{}{}
		defer func() { <-turn }()
		return get()
	}
}

func (s *splits) makeRoom(size int64, position uint64) bool {
	for s.bytes+size > s.most {
		var oldest rangeKey
		least := position
		for key, sp := range s.kept {
			if sp.position < least {
				oldest, least = key, sp.position
			}
		}
		if least == position || size > s.most {
			return false
		}
		s.remove(oldest)
	}
	return true
}

func (s *splits) forget(key rangeKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.remove(key)
}

func (s *splits) remove(key rangeKey) {
	if sp := s.kept[key]; sp != nil {
		sp.expiry.Stop()
		delete(s.kept, key)
		s.bytes -= sp.bytes
	}
}
