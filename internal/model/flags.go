package model

import (
	"slices"

	"tracefold/internal/model/names"
	"tracefold/internal/model/values"
)

// What a service may give up, as Coarsened.GaveUp says it. Its attributes add their own.
const (
	GaveUpStacks      = "stacks"
	GaveUpShared      = "values shared within a trace"
	GaveUpBands       = "duration bands"
	GaveUpPrecision   = "duration precision"
	GaveUpShapes      = "rare shapes"
	GaveUpJoins       = "joins of cut trees"
	GaveUpCallerKeys  = "keys of its calls"
	GaveUpCalleeKeys  = "keys of calls to it"
	GaveUpCallers     = "callers of its cut spans"
	GaveUpLargeTraces = "very large traces"
	GaveUpDimensions  = "dimensions"
	GaveUpIDs         = "ids in operation names"
	GaveUpNames       = "rare operation names"
	GaveUpServices    = "service names"
	// GaveUpWholeTraces is only in a Summary, and not in Service.GaveUp, since the traces that are kept have lost nothing.
	GaveUpWholeTraces = "whole traces"
)

// NamesLostKeys reports whether the model flags each service that lost keys. One before version 4 flags
// only the service that starts or pays for the trees, and only with GaveUpShapes or GaveUpJoins.
func (m *Model) NamesLostKeys() bool { return m.since4 }

// A flag names a service, but shows only on the answers that the loss touches. A model of version 2 does
// not say which rows those are. The methods here take the model's number of a row that has been read.

func (s *Service) gaveUp(what ...string) bool {
	return slices.ContainsFunc(s.GaveUp, func(lost string) bool { return slices.Contains(what, lost) })
}

// hasCountedSpans reports whether some of the service's spans were only counted. They have their dimensions, and are in no table of values.
func (s *Service) hasCountedSpans() bool { return s.model.counted[s.Name] }

// mayHaveHadAnyKey reports whether the service's table of values may lack keys that its spans had.
func (s *Service) mayHaveHadAnyKey() bool {
	return s.gaveUp(values.GaveUpAll, values.GaveUpCounts) || s.hasCountedSpans()
}

// MayBeLow reports whether some spans of a row's operation may be counted under another name.
func (s *Service) MayBeLow(row uint32) bool {
	return s.losses[row-s.FirstRow]&names.MayBeLow != 0 || s.gaveUp(GaveUpServices) || s.model.old && s.gaveUp(GaveUpNames)
}

// SumsCoarsened reports whether the counts or percentiles of a row's operation are flagged.
func (s *Service) SumsCoarsened(row uint32) bool {
	return s.losses[row-s.FirstRow] != 0 || s.gaveUp(GaveUpServices, GaveUpPrecision) || s.model.old && len(s.GaveUp) > 0 ||
		s.gaveUp(GaveUpCalleeKeys) && s.rows.value[row-s.FirstRow].Op.Kind.Serves() // no join can tell which of these are nested
}

// CallsCoarsened reports whether the counts or percentiles of the calls that a row makes or gets are flagged.
func (s *Service) CallsCoarsened(row uint32) bool {
	r := s.rows.value[row-s.FirstRow]
	return s.gaveUp(GaveUpServices, GaveUpPrecision, GaveUpShapes, GaveUpJoins, GaveUpCallerKeys, GaveUpCalleeKeys, GaveUpLargeTraces) ||
		!s.model.old && r.Unknown && r.Op.Kind.Calls() && !namesPeer(r)
}

// Folded reports whether a row may stand for others that shards knew.
func (s *Service) Folded(row uint32) bool {
	return !s.model.old && (s.losses[row-s.FirstRow]&names.Merged != 0 || s.rows.value[row-s.FirstRow].Unknown)
}

// Changed reports whether a row may differ from the one that its shard knew, as it was folded or lost a dropped key.
func (s *Service) Changed(row uint32) bool {
	return s.Folded(row) || slices.ContainsFunc(s.rows.value[row-s.FirstRow].Dimensions, names.IsDropped)
}

// TracesCoarsened reports whether a row's regenerated spans are flagged.
func (s *Service) TracesCoarsened(row uint32) bool {
	return s.SumsCoarsened(row) || s.Folded(row) ||
		slices.ContainsFunc(s.GaveUp, func(what string) bool {
			return what != GaveUpStacks && what != GaveUpDimensions && what != GaveUpIDs && what != GaveUpNames
		})
}
