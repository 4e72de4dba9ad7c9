package model

import (
	"time"

	"tracefold/internal/model/names"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/text"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/span/redact"
)

// hidden is what a Model leaves out as it decodes its parts.
type hidden struct {
	dropped span.Dropped
	keys    []string
	start   time.Time
	asked   bool // Hide was called
}

// Hide makes a model that was sealed for the window at start read as if it lacked some keys, and any credentials that an earlier release let in.
// Call it before any other method.
// Without does that to a whole file. This works on each service as it is read, so a query pays only for what it asks about.
func (m *Model) Hide(dropped span.Dropped, start time.Time) {
	m.hidden = hidden{dropped, dropped.Keys(), start, true}
}

// hideRows takes the dimensions that may come from a dropped key out of the service's rows.
// Each keeps its hash, by which the rest of the model knows it.
func (s *Service) hideRows(rows []*span.Row) error {
	h := s.model.hidden
	if len(h.keys) == 0 {
		return nil
	}
	stored, err := s.stored.Without(func(dimension, _ string) names.Blank {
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

// blankRows takes out of a service's rows the credentials that an earlier release let in. Rows and operations keep their hashes.
func blankRows(rows []*span.Row, service string) {
	var stored, shown *span.Op
	blanked := map[*span.Pair]*span.Pair{} // rows share their pairs
	for _, row := range rows {
		if row.Op != stored {
			stored, shown = row.Op, row.Op
			if name := redact.Name.Redact(stored.Name); name != stored.Name || service != stored.Service {
				shown = stored.Renamed(name)
				shown.Service = service
			}
		}
		row.Op = shown
		for i, p := range row.Dimensions {
			if blanked[p] == nil {
				blanked[p] = blankDimension(p)
			}
			row.Dimensions[i] = blanked[p]
		}
	}
}

func blankDimension(p *span.Pair) *span.Pair {
	value := redact.Stored(p.Key, p.Value)
	if value == p.Value {
		return p
	}
	blank := span.NewPair(p.Key, p.Type, value)
	blank.Added = p.Added
	return blank
}

// Shown returns the service's name, which after Hide has no credential.
func (s *Service) Shown() string {
	if !s.model.hidden.asked {
		return s.Name
	}
	return redact.Name.Redact(s.Name)
}

// Named returns the services that a name stands for. Only one with a blank in it can have several.
func (m *Model) Named(name string) (all []*Service, _ error) {
	for s, err := range m.services(name) {
		if err != nil {
			return nil, err
		}
		all = append(all, s)
	}
	return all, nil
}

// hideWords is hideValues for a model of version 2, whose blocks only number their words.
func (m *Model) hideWords(words *values.Words) *values.Words {
	if !m.old || !m.hidden.asked {
		return words
	}
	return values.NewWords(words.Without(m.hidden.keys))
}

// hideValues uses up a table, and returns it with placeholders for the dropped keys.
func (m *Model) hideValues(t *values.Table) (*values.Table, error) {
	if !m.hidden.asked || !t.MustHide(m.hidden.keys) {
		return t, nil
	}
	again := values.Encode([]*values.Counted{t.Without(m.hidden.keys, nil)})
	list, err := text.Decode(again.Words)
	if err != nil {
		return nil, err
	}
	without, err := values.Decode(again.Blocks[0], m.format.Values, values.NewWords(list), nil)
	if err == nil {
		without.SharesAs(t)
	}
	return without, err
}

// SharesADimension reports whether a key may give a value to a dimension, or to a profile's version, that other keys give values too.
func SharesADimension(key string) bool { return span.IsSource(key) || stacks.GivesVersion(key) }

// MayHave reports whether any of the model's dimensions or versions may come from a key.
func (m *Model) MayHave(key string) (has bool, err error) {
	if stacks.GivesVersion(key) {
		if err = m.ProfileTotals("", func(_ string, _ time.Time, s *stacks.Series) { has = has || s.Version != "" }); has || err != nil {
			return true, err
		}
	}
	var shelf *openServiceRange
	for service, err := range m.services("") {
		if err != nil || service.mayHaveHadAnyKey() {
			return true, err
		}
		if service.serviceRange != shelf {
			if words, err := service.words(); err != nil || words.Has([]string{key}) {
				return true, err
			}
			shelf = service.serviceRange
		}
	}
	return false, nil
}

// SeriesWithout returns a profile's series without its version, if that may come from a dropped label, and else without any credential in it. at is when it was stored.
// It also loses its operations if a label that names them is dropped.
func SeriesWithout(dropped span.Dropped, at time.Time, s *stacks.Series) *stacks.Series {
	for key := range dropped {
		if stacks.NamesOperation(key) {
			s = s.WithoutOperations()
		}
	}
	version := redact.Value("version", s.Version)
	if s.Version != "" && (dropped.Hides(span.DimVersion, at) || dropped.Before(at, stacks.GivesVersion)) {
		version = stacks.DroppedVersion
	}
	if version == s.Version {
		return s
	}
	without := *s
	without.Version = version
	return &without
}
