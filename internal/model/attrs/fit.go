package attrs

import (
	"cmp"
	"maps"
	"slices"

	"tracefold/internal/codec"
	"tracefold/internal/span"
)

// Node is one span of a tree that is being fitted.
type Node struct {
	Span   *span.Span
	Parent int32 // the parent's place among the nodes, or -1
	// Service and Op name the service and the operation, after any folding.
	// They must be the same on all shards; Op.ServiceHash and Op.Hash will do.
	Service, Op uint64
}

// Fitter counts one shard's attributes for one window. It is not safe for concurrent use.
type Fitter struct {
	limit, bytes int64
	services     map[uint64]*service
	scratch      scratch
}

// service is what a Fitter holds of one service.
type service struct {
	live      *counts  // nil after a spill
	liveBytes int64    // as last measured
	pieces    [][]byte // earlier counts, in the form of a partial
	unique    []uint64 // the hashes of keys whose values did not repeat
	// Once pieces were dropped for lack of memory, one span in 2^thinned is counted.
	thinned uint8
	spans   uint64
}

// NewFitter returns a Fitter that stays within memoryBytes. When they run out it
// packs the largest services' counts, and if that is not enough, it counts only a
// sample of the largest service's spans and has it flagged.
func NewFitter(memoryBytes int64) *Fitter {
	return &Fitter{limit: memoryBytes, services: map[uint64]*service{}}
}

// Add counts the spans of a tree or forest, in any order. It keeps nothing of nodes.
func (f *Fitter) Add(nodes []Node) {
	var s *service
	for i := range nodes {
		if i == 0 || nodes[i].Service != nodes[i-1].Service {
			if s = f.services[nodes[i].Service]; s == nil {
				s = &service{}
				f.services[nodes[i].Service] = s
			}
		}
		if s.spans++; s.thinned > 0 && mix(s.spans)&(1<<s.thinned-1) != 0 {
			continue
		}
		if s.live == nil {
			s.live = newCounts(s.unique)
		}
		s.live.add(nodes, i, &f.scratch)
		size := s.live.bytes()
		f.bytes += size - s.liveBytes
		s.liveBytes = size
		if s.live.full() {
			f.spill(s, true)
		}
		if f.bytes > f.limit {
			f.shed()
		}
	}
}

// Bytes is about the memory in use.
func (f *Fitter) Bytes() int64 { return f.bytes }

// spill packs a service's live counts into a piece, which merges like another shard's.
func (f *Fitter) spill(s *service, pressed bool) {
	if s.live == nil {
		return
	}
	f.scratch.piece = s.live.appendPiece(f.scratch.piece[:0], pressed)
	piece := slices.Clone(f.scratch.piece)
	f.bytes += int64(len(piece)) - s.liveBytes
	s.pieces, s.unique, s.live, s.liveBytes = append(s.pieces, piece), s.live.unique, nil, 0
}

func (s *service) pieceBytes() (n int64) {
	for _, p := range s.pieces {
		n += int64(len(p))
	}
	return n
}

// shed frees an eighth of the memory, at the cost of the services that use most.
func (f *Fitter) shed() {
	goal := f.limit - f.limit/8
	for _, s := range f.largest(func(s *service) int64 { return s.liveBytes }) {
		if f.bytes > goal {
			f.spill(s, true)
		}
	}
	for f.bytes > goal {
		all := f.largest((*service).pieceBytes)
		floor := all[0].pieceBytes() / 2
		for _, s := range all {
			if f.bytes > goal && s.pieceBytes() > floor {
				f.thin(s)
			}
		}
	}
}

func (f *Fitter) largest(size func(*service) int64) []*service {
	all := make([]*service, 0, len(f.services))
	for _, id := range slices.Sorted(maps.Keys(f.services)) {
		all = append(all, f.services[id])
	}
	slices.SortStableFunc(all, func(a, b *service) int { return cmp.Compare(size(b), size(a)) })
	return all
}

// thin drops every other piece of a service, and halves the share of its spans that is counted.
func (f *Fitter) thin(s *service) {
	var kept [][]byte
	for i, p := range s.pieces {
		if i%2 == 1 {
			kept = append(kept, p)
		} else {
			f.bytes -= int64(len(p))
		}
	}
	s.pieces, s.thinned = kept, min(s.thinned+1, 32)
}

// AppendPartial appends all that was counted for a service, and frees it.
func (f *Fitter) AppendPartial(dst []byte, service uint64) []byte {
	s := f.services[service]
	if s == nil {
		return dst
	}
	f.spill(s, false)
	dst = append(dst, s.thinned)
	for _, p := range s.pieces {
		dst = codec.AppendBytes(dst, p)
	}
	f.bytes -= s.pieceBytes()
	delete(f.services, service)
	return dst
}
