package merge

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/scratch"
	"tracefold/internal/model"
)

// mostTries bounds the search for the services that a slot fails on. It finds two among a thousand.
const mostTries = 40

// slot is what has been made of one slot's chunks. It keeps none of those once its merger is unloaded.
type slot struct {
	cfg           model.Config
	id            slotID
	merger        *model.Merger
	countsOnly    map[uint64]bool // the services that keep only counts and percentiles
	allCountsOnly bool
	putAway       []scratch.Piece // what the merger has offered, by kind, while it lacks that
}

// answer is a slot's offer with the parts that most plans leave as they are, or else its body under a plan.
type answer struct {
	offer []byte
	model.Body
}

// again is answer for a slot that has been offered, and returns nil if it needs the chunks once more.
func (s *slot) again(plan []byte) (out *answer) {
	err := model.Guard(func() (err error) { out, err = s.encode(plan, nil, nil); return err })
	if err != nil && !errors.Is(err, model.ErrNoParts) {
		s.merger = nil
	}
	if err != nil {
		return nil
	}
	return out
}

// answer returns the slot's body under a plan, or its offer if there is none. chunks are by tenure.
// If the model's code fails, the services that it fails on are made plain.
func (s *slot) answer(plan []byte, chunks [][][]byte) (out *answer, _ error) {
	try := func(plain func(uint64) bool) error {
		err := model.Guard(func() (err error) { out, err = s.encode(plan, chunks, plain); return err })
		if err != nil {
			s.merger = nil
		}
		return err
	}
	chosen := func(service uint64) bool { return s.allCountsOnly || s.countsOnly[service] }
	cause := try(chosen)
	if cause == nil {
		return out, nil
	}
	var err error
	s.countsOnly, err = culprits(func(plain func(uint64) bool) error { s.merger = nil; return try(plain) })
	if err != nil {
		return nil, err
	}
	slog.Error("Some services keep only counts and percentiles, as they cannot be encoded",
		"window", time.Unix(0, s.id.Window).UTC(), "slot", s.id.Slot, "services", len(s.countsOnly), "error", cause)
	s.merger = nil
	err = try(chosen)
	return out, err
}

func (s *slot) encode(plan []byte, chunks [][][]byte, plain func(uint64) bool) (*answer, error) {
	if s.merger == nil {
		s.merger = model.NewMerger(s.cfg)
		s.merger.CountsOnly, s.merger.StaysLoaded = plain, len(chunks) > manyShards
		for _, ofTenure := range chunks {
			if err := s.merger.Add(ofTenure...); err != nil {
				return nil, err
			}
		}
	}
	s.merger.Parts = chunks
	defer func(m *model.Merger) { m.Parts = nil }(s.merger)
	if plan == nil {
		out := &answer{offer: s.merger.Offer()}
		out.Parts = s.merger.Offered()
		return out, nil
	}
	body, err := s.merger.Encode(plan)
	return &answer{Body: body}, err
}

// culprits returns few services that must be plain for try to succeed, given that it fails with none.
// It begins with all that try asks about, and acquits them by halves.
func culprits(try func(plain func(service uint64) bool) error) (map[uint64]bool, error) {
	plain := map[uint64]bool{}
	if err := try(func(service uint64) bool { plain[service] = true; return true }); err != nil {
		return nil, err
	}
	guilty := [][]uint64{slices.Sorted(maps.Keys(plain))} // each has a culprit
	for tries := 0; len(guilty) > 0 && tries < mostTries; guilty = guilty[1:] {
		group := guilty[0]
		if len(group) < 2 {
			continue
		}
		for half := range slices.Chunk(group, (len(group)+1)/2) {
			if tries++; try(func(service uint64) bool { return plain[service] && !slices.Contains(half, service) }) != nil {
				guilty = append(guilty, half)
				continue
			}
			for _, service := range half {
				delete(plain, service)
			}
		}
	}
	return plain, nil
}
