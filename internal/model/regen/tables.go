package regen

import (
	"slices"

	"tracefold/internal/model"
	"tracefold/internal/model/group"
	"tracefold/internal/model/stitch"
)

// A search needs hundreds of small parts of its models. Most are on other nodes, so each takes a round trip, and some take long to decode.
// The functions here load side by side what the search is about to need. They change no trace.

// loadTables decodes the values of the new services of the trace at hand.
func (e *engine) loadTables() {
	var services []*model.Service
	for i := range e.facts {
		if op := e.facts[i].op; op.values.Load() == nil && !op.service.HasTuples() && !slices.Contains(services, op.service) {
			services = append(services, op.service)
		}
	}
	model.LoadEach(services, func(s *model.Service) error { _, err := s.Tuples(); return err })
}

// loadRows reads the rows of a group's paths.
func (s *source) loadRows(paths []group.Path) {
	var rows []uint32
	for _, p := range paths {
		if s.ops[p.Row] == nil && !s.Model.HasRangeOf(p.Row) {
			rows = append(rows, p.Row)
		}
	}
	slices.Sort(rows)
	model.LoadEach(slices.Compact(rows), func(row uint32) error { _, _, err := s.Model.Row(row); return err })
}

// loadAims reads what aims needs for a block.
func (g *groupView) loadAims(b *group.Block) {
	var services []*model.Service
	for i := range b.Cells {
		if s := g.ops[b.Cells[i].Path].service; g.mayAim(&b.Cells[i]) && !s.HasAims() && !slices.Contains(services, s) {
			services = append(services, s)
		}
	}
	model.LoadEach(services, func(s *model.Service) error { _, err := s.Aims(); return err })
}

// loadFilters reads those of some sources' keys, unless the engine has done so. The first key that is sought needs them all.
func loadFilters(sources []*source) {
	var loads []func() error
	for _, s := range sources {
		if !s.sought {
			s.sought, loads = true, append(loads, s.Model.LoadKeyFilter, s.Answered.LoadKeyFilter)
		}
	}
	model.LoadEach(loads, runLoad)
}

// mayHold returns the sources near one that may have an end with a key, if only among their answered anchors.
// Each filter lets a few other keys through, so with hundreds of sources most keys take several pages.
func (e *engine) mayHold(of *source, key stitch.Key, answered bool) (holders []*source) {
	var loads []func() error
	for _, s := range e.seek(of) {
		own, later := s.Model.Prospect(key), model.Lacking
		if answered {
			later = s.Answered.Prospect(key)
		}
		if own == model.Unread {
			loads = append(loads, func() error { _, _, err := s.Model.Ends(key); return err })
		}
		if later == model.Unread {
			loads = append(loads, func() error { _, err := s.Answered.WithKey(key); return err })
		}
		if max(own, later) > model.Lacking {
			holders = append(holders, s)
		}
	}
	model.LoadEach(loads, runLoad)
	return holders
}

func runLoad(load func() error) error { return load() }

// loadGroups reads some of a source's groups, for engine.group to take. It drops those that the last call left.
func (e *engine) loadGroups(s *source, numbers []int) {
	read, places := make([]*model.Group, len(numbers)), make([]int, 0, len(numbers))
	for i, g := range numbers {
		if _, has := e.groups[bit(s.catalog().Groups[g].Fragment)].Get(groupKey{s, g}); !has {
			places = append(places, i)
		}
	}
	model.LoadEach(places, func(i int) error {
		g, err := s.Model.Group(numbers[i])
		if h := &s.catalog().Groups[numbers[i]]; err == nil && h.First < h.End {
			read[i] = g
			_, err = s.Answered.OfPieces(h.First, h.End-1)
		}
		return err
	})
	clear(e.loaded)
	for i, g := range numbers {
		e.loaded[groupKey{s, g}] = read[i]
	}
}

// readGroup returns a group that the caller may change.
func (e *engine) readGroup(s *source, g int) *model.Group {
	read := e.loaded[groupKey{s, g}]
	if delete(e.loaded, groupKey{s, g}); read == nil {
		read = must(s.Model.Group(g))
	}
	return read
}
