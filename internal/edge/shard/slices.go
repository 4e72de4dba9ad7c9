package shard

import (
	"context"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/edge/segment"
	"tracefold/internal/span/record"
)

const (
	slicePath = "/shard/slice"
	// keepSplit covers how far owners drift apart at a seal, or in a replay.
	keepSplit      = 15 * time.Second
	mostSplitBytes = 32 << 20 // of segments; in memory a range is about twice as large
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
}

// slicer serves slices of this node's copies of segments.
type slicer struct {
	segments *segment.Node
	queue    background.Queue
	splits   splits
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
	if req.Definitions {
		dst, err = background.Compute(ctx, s.queue, func() ([]byte, error) {
			return record.AppendDefinitions(dst, read(key.Segment, 0, key.From), req.Have)
		})
		if err != nil {
			return nil, err
		}
	}
	frames := read(key.Segment, key.From, key.To)
	var sp *split
	if !req.Pick {
		sp = s.splits.take(req, func() (*record.Range, error) { // for all owners, so it outlasts this one's patience
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
			defer cancel()
			return background.Compute(ctx, s.queue, func() (*record.Range, error) { return record.Split(frames) })
		})
	}
	if sp == nil {
		dst = slices.Grow(dst, int(min(max(key.To-key.From, 0), 64<<20))*min(req.Partitions.Len()*9/8+4, record.Partitions)/record.Partitions) // about its share
		return background.Compute(ctx, s.queue, func() ([]byte, error) { return record.AppendSlice(dst, frames, req.Partitions, req.Have) })
	}
	r, err := sp.get()
	if err != nil {
		s.splits.forget(key) // the copy may catch up
		return nil, err
	}
	return r.Append(dst, req.Partitions, req.Have), nil
}

// answer may append to buf.
func (n *Node) answer(ctx context.Context, buf []byte, req sliceRequest) ([]byte, error) {
	if req.CountedBy != 0 {
		return n.findResends(ctx, resendsKey{req.Range, req.CountedBy})
	}
	return n.slicer.appendSlice(ctx, buf, req)
}

func (n *Node) serveSlice(ctx context.Context, req sliceRequest) ([]byte, error) {
	return n.answer(ctx, nil, req)
}

// splits keeps split ranges for the owners that have yet to ask for them.
type splits struct {
	mu    sync.Mutex
	kept  map[rangeKey]*split
	bytes int64
}

type split struct {
	get      func() (*record.Range, error)
	position uint64
	wanted   record.PartitionSet // not asked for yet
	expiry   *time.Timer
}

// take returns the split of req's range, which build makes if it is new. It returns
// nil if there is no room for one: later cuts come first, as most owners are up to date.
func (s *splits) take(req sliceRequest, build func() (*record.Range, error)) *split {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := req.Range
	sp := s.kept[key]
	if sp == nil {
		if !s.makeRoom(key.To-key.From, req.Position) {
			return nil
		}
		sp = &split{once(build), req.Position, record.AllPartitions(), time.AfterFunc(keepSplit, func() { s.forget(key) })}
		s.kept[key] = sp
		s.bytes += key.To - key.From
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

func (s *splits) makeRoom(size int64, cut uint64) bool {
	for s.bytes+size > mostSplitBytes {
		var oldest rangeKey
		least := cut
		for key, sp := range s.kept {
			if sp.position < least {
				oldest, least = key, sp.position
			}
		}
		if least == cut || size > mostSplitBytes {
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
		s.bytes -= key.To - key.From
	}
}
