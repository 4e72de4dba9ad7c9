package shard

import (
	"context"
	"sync"
	"time"

	"tracefold/internal/background"
	"tracefold/internal/record"
	"tracefold/internal/segment"
)

const (
	slicePath = "/shard/slice"
	// A split range is kept for the owners that ask for it at about the same time.
	keepSplit      = 2 * time.Second
	mostSplitBytes = 32 << 20 // of segments; in memory a range is about twice as large
)

type rangeKey struct {
	Segment  segment.ID `json:"segment"`
	From, To int64
}

// sliceRequest asks a holder for some partitions' records in one range.
type sliceRequest struct {
	Range      rangeKey            `json:"range"`
	Partitions record.PartitionSet `json:"partitions"`
	Have       record.Have         `json:"have"`
	// Definitions asks for those of the segment before the range too.
	Definitions bool `json:"definitions"`
	// Pick says that splitting the range for all owners would not pay.
	Pick bool `json:"pick"`
}

// slicer serves slices of this node's copies of segments.
type slicer struct {
	segments *segment.Node

	mu     sync.Mutex
	splits map[rangeKey]*split
	bytes  int64
}

type split struct {
	get  func() (*record.Range, error)
	made time.Time
}

// appendSlice appends the answer to req.
func (s *slicer) appendSlice(dst []byte, req sliceRequest) ([]byte, error) {
	key := req.Range
	if req.Definitions {
		var err error
		if dst, err = record.AppendDefinitions(dst, s.segments.Frames(key.Segment, 0, key.From), req.Have); err != nil {
			return nil, err
		}
	}
	if req.Pick {
		var err error
		background.Do(func() {
			dst, err = record.AppendSlice(dst, s.segments.Frames(key.Segment, key.From, key.To), req.Partitions, req.Have)
		})
		return dst, err
	}
	sp := s.split(key)
	r, err := sp.get()
	if err != nil {
		s.forget(func(other *split) bool { return other == sp }) // the copy may catch up
		return nil, err
	}
	return r.Append(dst, req.Partitions, req.Have), nil
}

func (s *slicer) serve(_ context.Context, req sliceRequest) ([]byte, error) {
	return s.appendSlice(nil, req)
}

func (s *slicer) split(key rangeKey) *split {
	s.forget(func(sp *split) bool { return time.Since(sp.made) > keepSplit })
	s.mu.Lock()
	defer s.mu.Unlock()
	sp := s.splits[key]
	if sp == nil {
		sp = &split{made: time.Now(), get: sync.OnceValues(func() (r *record.Range, err error) {
			background.Do(func() { r, err = record.Split(s.segments.Frames(key.Segment, key.From, key.To)) })
			return r, err
		})}
		if s.bytes+key.To-key.From <= mostSplitBytes {
			s.splits[key], s.bytes = sp, s.bytes+key.To-key.From
		}
	}
	return sp
}

func (s *slicer) forget(stale func(*split) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, sp := range s.splits {
		if stale(sp) {
			delete(s.splits, key)
			s.bytes -= key.To - key.From
		}
	}
}
