package merge

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"tracefold/internal/model"
)

// mostTries bounds the search for the services that a slot fails on. It finds two among a thousand.
const mostTries = 40

// slot is what has been made of one slot's chunks. It keeps none of those.
type slot struct {
	cfg           model.Config
	id            slotID
	merger        *model.Merger
	countsOnly    map[uint64]bool // the services that keep only counts and percentiles
	allCountsOnly bool
	offered       []*storedFile // which have the trees and keys of the merger's offer
}

// answer is a worker's reply about a slot. Before the plan it is the offer, with the parts that no plan changes. After
// the plan it is the encoded body.
type answer struct {
	offer []byte
	model.Body
}

// again answers for a slot that has been merged and offered already. It returns nil if that needs the chunks once more.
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

// answer returns the slot's body under a plan, or its offer if there is none. chunks are by assignment.
// If the model's code fails, the services that it fails on are made counts-only.
func (s *slot) answer(plan []byte, chunks [][][]byte) (out *answer, _ error) {
	try := func(countsOnly func(uint64) bool) error {
		err := model.Guard(func() (err error) { out, err = s.encode(plan, chunks, countsOnly); return err })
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
	s.countsOnly, err = culprits(func(countsOnly func(uint64) bool) error { s.merger = nil; return try(countsOnly) })
	if err != nil {
		return nil, err
	}
	slog.Error("Some services keep only counts and percentiles, as they cannot be encoded",
		"window", time.Unix(0, s.id.Window).UTC(), "slot", s.id.Slot, "services", len(s.countsOnly), "error", cause)
	s.merger = nil
	err = try(chosen)
	return out, err
}

func (s *slot) encode(plan []byte, chunks [][][]byte, countsOnly func(uint64) bool) (_ *answer, err error) {
	if s.merger == nil {
		s.merger = model.NewMerger(s.cfg)
		s.merger.CountsOnly = countsOnly
		for _, ofAssignment := range chunks {
			if err := s.merger.Add(ofAssignment...); err != nil {
				return nil, err
			}
		}
	}
	s.merger.Parts = chunks
	defer func(m *model.Merger) { m.Parts = nil }(s.merger)
	out := new(answer)
	if plan != nil {
		out.Body, err = s.merger.Encode(plan)
		return out, err
	}
	out.offer = s.merger.Offer()
	parts, first := s.merger.TakeOffered()
	out.Parts, out.AsOffered = parts, !first
	return out, nil
}

// culprits finds the services on whose data the model's code fails. It returns a small set that must be counts-only for
// try to succeed, given that try fails with none. It begins with all that try asks about, and narrows them down by
// bisection.
func culprits(try func(countsOnly func(service uint64) bool) error) (map[uint64]bool, error) {
	countsOnly := map[uint64]bool{}
	if err := try(func(service uint64) bool { countsOnly[service] = true; return true }); err != nil {
		return nil, err
	}
	guilty := [][]uint64{slices.Sorted(maps.Keys(countsOnly))} // each has a culprit
	for tries := 0; len(guilty) > 0 && tries < mostTries; guilty = guilty[1:] {
		group := guilty[0]
		if len(group) < 2 {
			continue
		}
		for half := range slices.Chunk(group, (len(group)+1)/2) {
			if tries++; try(func(service uint64) bool { return countsOnly[service] && !slices.Contains(half, service) }) != nil {
				guilty = append(guilty, half)
				continue
			}
			for _, service := range half {
				delete(countsOnly, service)
			}
		}
	}
	return countsOnly, nil
}
