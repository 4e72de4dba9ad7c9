package model

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"tracefold/internal/base/background"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/group"
	"tracefold/internal/model/trait"
	"tracefold/internal/model/values"
)

// A tree knows its traits, and a service its cards. Matching them takes all of both, so the guide keeps the result:
// for each service, an arrangement that says which card each ordinal has.

// scoped is the scopes of a chunk's spans, in the order of their ordinals.
type scoped struct {
	links  []trait.Link
	scopes []trait.Scope // by element of seats.counts, but for the paths that need none
	sites  []group.Site
	bySite []trait.Scope
	next   []int         // by element of seats.counts, from the group's first: where its next scope goes
	cells  []*group.Cell // by path
}

// addScopes adds those of the group that was counted last.
func (s *seats) addScopes(g *group.Group) {
	if g.Changes == nil {
		return
	}
	paths := s.paths[len(s.paths)-len(g.Paths):]
	first := paths[0].from
	s.next, s.cells = reuse.Resize(s.next, len(s.counts)-first), reuse.Resize(s.cells, len(paths))
	for i := range paths {
		at := &paths[i]
		at.scoped = at.Bands(at.class) > 0
		for band := at.from; at.scoped && band < at.to; band++ {
			s.next[band-first], s.scopes = len(s.scopes), reuse.Extend(s.scopes, len(s.scopes)+int(s.counts[band]))
		}
	}
	for i := range g.Blocks {
		b := &g.Blocks[i]
		s.findScopes(g, b, g.Changes[i])
		for j := range b.Cells {
			s.cells[b.Cells[j].Path] = &b.Cells[j]
		}
		for j, site := range s.sites {
			at, band := &paths[site.Path], 0
			if !at.scoped {
				continue
			}
			if b.CoarseDurations != nil && at.to > at.from+1 { // without grades a path's spans are alike, so any order will do
				band = at.Band(at.class, g.Least(s.cells[site.Path], b.CoarseDurations[j]))
			}
			if next := &s.next[at.from-first+band]; *next < len(s.scopes) {
				s.scopes[*next] = s.bySite[j]
				*next++
			}
		}
	}
}

// findScopes gives each site of a block its scope.
func (s *scoped) findScopes(g *group.Group, b *group.Block, changes []trait.Change) {
	s.sites = g.Sites(s.sites, b)
	s.bySite = reuse.Zeroed(s.bySite, len(s.sites))
	for i, site := range s.sites {
		scope := s.bySite[i-int(site.Up)]
		for ; len(changes) > 0 && changes[0].Place == uint32(i); changes = changes[1:] {
			s.links = append(s.links, trait.Link{Value: changes[0].Value, Above: scope})
			scope = trait.Scope(len(s.links))
		}
		s.bySite[i] = scope
	}
}

// keepScopes gives the ordinals that a path is about to take the first of a chunk's scopes, and returns the others.
func (at *placedPath) keepScopes(counts []uint32, scopes []trait.Scope, before trait.Scope) []trait.Scope {
	if !at.scoped {
		return scopes
	}
	at.scopes = reuse.Extend(at.scopes, at.AllBands())
	for band, n := range counts {
		list := &at.scopes[at.FirstBand(at.class)+band]
		*list = reuse.Extend(*list, int(at.next[at.FirstBand(at.class)+band]))
		for _, scope := range scopes[:n] {
			*list = append(*list, scope+before*trait.Scope(bit(scope != 0)))
		}
		scopes = scopes[n:]
	}
	return scopes
}

// arrangement is what values.Table.Arrange made of a service, compressed.
type arrangement struct {
	service *Service
	cards   []byte
}

// arrange returns those of the services that have any, in order.
func (p *placer) arrange() (all []arrangement, _ error) {
	for s, placed := range p.services {
		if placed.scopes != nil {
			all = append(all, arrangement{service: s})
		}
	}
	slices.SortFunc(all, func(a, b arrangement) int { return cmp.Compare(a.service.FirstRow, b.service.FirstRow) })
	err := background.Each(len(all), func(_, i int) error {
		s := all[i].service
		table, err := s.decodeValues()
		if err != nil {
			return fmt.Errorf("the attributes of %q: %w", s.Name, err)
		}
		if cards := table.(*values.Table).Arrange(&p.scopes, p.services[s].scopes); len(cards) > 0 {
			all[i].cards = compressor.EncodeAll(cards, nil)
		}
		p.services[s].scopes = nil
		return nil
	})
	return slices.DeleteFunc(all, func(a arrangement) bool { return a.cards == nil }), err
}

// Arranged reports whether trees decide any of the model's tuples.
func (m *Model) Arranged() (bool, error) {
	x, err := m.openQueryIndex()
	return err == nil && len(x.arrangements) > 0, err
}

// Tuples returns the table that the service's regenerated spans are dealt from, or nil in a model of version 2.
func (s *Service) Tuples() (*values.Table, error) {
	return s.cards.get(&s.model.spares, func(held *atomic.Int64) (*values.Table, error) {
		read, err := s.Values()
		table, ok := read.(*values.Table)
		if err != nil || !ok {
			return nil, err
		}
		x, err := s.model.openQueryIndex()
		if err != nil {
			return nil, err
		}
		cards, err := x.load(x.arrangements[s.FirstRow])
		if err != nil || cards == nil {
			return table, err
		}
		if cards, err = decompressor.DecodeAll(cards, nil); err != nil {
			return nil, err
		}
		held.Add(2 * int64(len(cards)))
		return table.Arranged(cards)
	})
}
