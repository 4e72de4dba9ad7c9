package model

import (
	"fmt"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
)

// Totals is how much went into a model. They are equal in and out, whatever the model gives up.
type Totals struct {
	Spans   uint64 `json:"spans"`
	Errors  uint64 `json:"errors"`
	Samples uint64 `json:"samples"` // of profiles, up to stacks.Full
}

// Add adds o to t.
func (t *Totals) Add(o Totals) {
	t.Spans, t.Errors, t.Samples = t.Spans+o.Spans, t.Errors+o.Errors, stacks.Plus(t.Samples, o.Samples)
}

// Depth is how much of a model a check decodes. journal/commit-check.md has the costs.
type Depth int

// The depths.
const (
	Shallow Depth = iota // checksums, the summary and the profiles' totals, which does not prove that the model can be read
	Whole
)

// Check returns an error unless a file opens and holds what was taken.
func Check(file []byte, taken Totals, depth Depth) error {
	m, err := Open(file)
	if err != nil {
		return err
	}
	return m.check(taken, depth)
}

func (m *Model) check(taken Totals, depth Depth) error {
	var held Totals
	var summary uint64
	for _, w := range m.summary.Windows {
		summary += w.Spans
	}
	err := m.ProfileTotals("", func(_ string, _ time.Time, s *stacks.Series) { held.Add(Totals{Samples: s.Samples}) })
	if depth == Shallow {
		held.Spans, held.Errors = summary, taken.Errors
	} else if err == nil {
		err = background.All(func() error { return m.countSpans(&held) }, m.DecodeDetails)
	}
	if err == nil && (held != taken || summary != taken.Spans) {
		err = fmt.Errorf("the model holds %+v and its summary says %d spans, but %+v went in", held, summary, taken)
	}
	if err == nil && depth == Whole && m.HasTimelines() {
		err = m.checkTimelines(taken)
	}
	return err
}

func (m *Model) checkTimelines(taken Totals) error {
	held := Totals{Samples: taken.Samples}
	for s, err := range m.services("") {
		var intervals []Interval
		if err == nil {
			intervals, err = s.Timeline()
		}
		if err != nil {
			return err
		}
		for _, in := range intervals {
			held.Add(Totals{Spans: in.Spans, Errors: in.Errors})
		}
	}
	if held != taken {
		return fmt.Errorf("the model's timelines hold %+v, but %+v went in", held, taken)
	}
	return nil
}

// countSpans decodes all trees and flat cells, and adds their spans to t.
func (m *Model) countSpans(t *Totals) error {
	add := func(to *Totals, n uint64, status span.Status) {
		to.Add(Totals{Spans: n, Errors: n * uint64(bit(status == span.StatusError))})
	}
	u, err := m.newUnpacker()
	if err != nil {
		return err
	}
	table, err := m.Flat()
	if err != nil {
		return err
	}
	for _, c := range table.Cells {
		add(t, c.Durations.Count(), c.Status)
	}
	byChunk := make([]Totals, len(m.chunks))
	err = background.Each(len(m.chunks), func(_, i int) error {
		return u.each(m.chunks[i], func(g *unpacked) {
			for _, b := range g.Blocks {
				for _, cell := range b.Cells {
					add(&byChunk[i], uint64(cell.Count), g.Paths[cell.Path].Status)
				}
			}
		})
	})
	for _, counted := range byChunk {
		t.Add(counted)
	}
	return err
}

// DecodeDetails decodes all attribute values and stacks, and keeps none. The decoder of stacks checks that each tree adds up to its total.
func (m *Model) DecodeDetails() error {
	var all []*Service
	for s, err := range m.services("") {
		if err != nil {
			return err
		}
		all = append(all, s)
	}
	return background.Each(len(all), func(_, i int) error { // in the file's order, to keep up with a link
		s := all[i]
		if s.attrBlob.size > 0 {
			if _, err := s.decodeValues(); err != nil {
				return fmt.Errorf("the attributes of %q: %w", s.Name, err)
			}
		}
		if s.stackBlob.size > 0 {
			if _, err := s.decodeProfiles(); err != nil {
				return fmt.Errorf("the profiles of %q: %w", s.Name, err)
			}
		}
		return nil
	})
}
