package model

import (
	"time"

	"tracefold/internal/model/names"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/text"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// hidden is what a Model leaves out as it decodes its parts.
type hidden struct {
	dropped span.Dropped
	keys    []string
	start   time.Time
}

// Hide makes a model that was sealed for the window at start read as if it lacked some keys. Call it before any other method.
// Without does that to a whole file. This works on each service as it is read, so a query pays only for what it asks about.
func (m *Model) Hide(dropped span.Dropped, start time.Time) {
	m.hidden = hidden{dropped, dropped.Keys(), start}
}

// hideRows takes the dimensions that may come from a dropped key out of the service's rows.
// Each keeps its hash, by which the rest of the model knows it.
func (s *Service) hideRows(rows []*span.Row) error {
	h := s.model.hidden
	if len(h.keys) == 0 {
		return nil
	}
	stored, err := s.stored.Without(func(dimension string) names.Blank {
		if h.dropped.Hides(dimension, h.start) {
			return names.MayBeDropped
		}
		return names.Kept
	})
	if stored == nil {
		return err
	}
	without, _, err := stored.Decode(s.Name, nil)
	for i, row := range without {
		row.Hash, rows[i] = rows[i].Hash, row
	}
	return err
}

// hideWords is hideValues for a model of version 2, whose blocks only number their words.
func (m *Model) hideWords(words *values.Words) *values.Words {
	if !m.old || len(m.hidden.keys) == 0 {
		return words
	}
	return values.NewWords(words.Without(m.hidden.keys))
}

// hideValues uses up a table, and returns it with placeholders for the dropped keys. words are those of its shelf.
func (m *Model) hideValues(t *values.Table, words *values.Words) (*values.Table, error) {
	if len(m.hidden.keys) == 0 || !words.Has(m.hidden.keys) {
		return t, nil
	}
	again := values.Encode([]*values.Counted{t.Without(m.hidden.keys, nil)})
	list, err := text.Decode(again.Words)
	if err != nil {
		return nil, err
	}
	return values.Decode(again.Blocks[0], m.HasTimelines(), values.NewWords(list), nil)
}

// SeriesWithout returns a profile's series without its version, if that may come from a dropped label. at is when it was stored.
func SeriesWithout(dropped span.Dropped, at time.Time, s *stacks.Series) *stacks.Series {
	if s.Version == "" || !dropped.Hides(span.DimVersion, at) && !dropped.Before(at, stacks.GivesVersion) {
		return s
	}
	without := *s
	without.Version = stacks.DroppedVersion
	return &without
}
