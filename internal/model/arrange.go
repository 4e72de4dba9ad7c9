package model

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"tracefold/internal/base/background"
	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/group"
	"tracefold/internal/model/shared"
	"tracefold/internal/model/stitch"
	"tracefold/internal/model/values"
)

// Each tree records hashes of its shared values, such as the tenant. Each service records how often each value occurred.
// To decide which span gets which value takes both, for the whole model. So the center does it once, when it applies the
// model, and stores the result in the query index. See values.Arrangement.

// occupier lists what a chunk's trees say of their spans.
type occupier struct {
	sets      shared.Sets
	occupants []values.Occupant // path by path

	// Of the group at hand, by path.
	services []uint64
	cells    []occupiedCell
	left     []uint32 // for each of its cells with several bands in turn, by band: the places that no span has yet

	// Of the block at hand.
	sites  []group.Site
	scopes []shared.Scope
}

type occupiedCell struct {
	*group.Cell
	next  int // where its next occupant goes
	end   int // of its path's occupants
	left  []uint32
	band  uint8 // the first with any place left
	flags uint8 // of its next occupant
}

// occupy adds the occupants of the group that was counted last.
func (s *seats) occupy(g *group.Group, p *placer) {
	paths := s.paths[len(s.paths)-len(g.Paths):]
	s.cells, s.services = reuse.Resize(s.cells, len(paths)), reuse.Resize(s.services, len(paths))
	next, left := len(s.occupants), s.left
	for i := range paths {
		c := &s.cells[i]
		paths[i].occupants = paths[i].occupied(s.counts)
		c.next, c.end = next, next+paths[i].occupants
		s.services[i], next = uint64(p.rows[g.Paths[i].Row].service), c.end
	}
	s.occupants = reuse.Reserve(s.occupants, next-len(s.occupants))[:next]
	for i := range g.Blocks {
		b := &g.Blocks[i]
		for j := range b.Cells {
			cell := &b.Cells[j]
			c := &s.cells[cell.Path]
			*c = occupiedCell{Cell: cell, next: c.next, end: c.end, flags: values.Sure}
			if bands := paths[cell.Path].to - paths[cell.Path].from; bands > 1 {
				c.begin(left[:bands], !b.KnowsDurations() && len(g.Paths) > 1) // lone spans are in order of duration
				left = left[bands:]
			}
		}
		s.sites = g.Sites(reuse.Reserve(s.sites[:0], int(b.Spans)), b)
		s.scopes = g.Scopes(s.scopes, i, s.sites, s.services, &s.sets)
		site, ends := 0, b.Ends
		for _, run := range b.Roots {
			for tree := range uint64(run.Count) {
				// A run's trees are in order of duration.
				o := values.Occupant{Moment: values.NoMoment, Rank: uint8((tree*values.Ranks + stitch.Mix(uint64(site+next))%values.Ranks) / uint64(run.Count))}
				if len(ends) > 0 {
					ends, o.Moment = ends[1:], values.MomentOf(ends[0], p.steps)
				}
				for end := site + int(g.Shapes[run.Shape].Size); site < end; site++ {
					c := &s.cells[s.sites[site].Path]
					if c.next == c.end {
						continue
					}
					if o.Scope, o.Band, o.Flags = s.scopes[site], c.band, c.flags; c.left != nil && b.KnowsDurations() {
						at := &paths[s.sites[site].Path]
						o.Band = uint8(TakeBand(c.left, at.Band(at.class, g.Least(b, c.Cell, site))))
					} else if c.left != nil {
						c.band = uint8(TakeBand(c.left, int(c.band)))
						o.Band = c.band
					}
					s.occupants[c.next], c.next, c.flags = o, c.next+1, c.flags&^values.FirstOfCell
				}
			}
		}
	}
}

// begin takes the cell's spans in each band, and whether it is open which span is in which.
func (c *occupiedCell) begin(left []uint32, open bool) {
	if c.band = uint8(max(slices.IndexFunc(left, func(n uint32) bool { return n > 0 }), 0)); left[c.band] < c.Count {
		if c.left = left; open {
			c.flags = values.FirstOfCell
		}
	}
}

// TakeBand takes a place in the first band from some on that has any left, and returns that band.
func TakeBand(left []uint32, band int) int {
	for left[band] == 0 && band+1 < len(left) {
		band++
	}
	left[band]--
	return band
}

// occupied returns how many of a path's spans are occupants. Where all spans of a class have the same values, one stands for the others.
func (at *placedPath) occupied(counts []uint32) (n int) {
	for _, count := range counts[at.from:at.to] {
		n += int(count)
	}
	if !at.banded {
		return min(n, 1)
	}
	return n
}

// keep adds a chunk's occupants to those of their classes.
func (p *placer) keep(s *seats) {
	const ahead = 8
	p.renumbered = p.sets.Merge(p.renumbered, &s.sets)
	rest := s.occupants
	for i := range s.paths {
		at := &s.paths[i]
		if later := &s.paths[min(i+ahead, len(s.paths)-1)]; later.byClass != nil && later.class >= 0 {
			prefetch.At(later.byClass, later.class)
		}
		own := rest[:at.occupants]
		if rest = rest[len(own):]; at.class < 0 {
			continue
		}
		if at.byClass == nil {
			at.byClass = make([][]values.Occupant, at.AllClasses())
		}
		list := at.byClass[at.class]
		if need := len(list) + len(own); need > cap(list) && at.banded {
			const trusted = 1 << 10 // times as many as have come, since a damaged layout may say any number
			list = slices.Grow(list, max(min(int(at.ClassSpans(at.class)), trusted*need), need)-len(list))
		}
		for _, o := range own {
			o.Set = p.renumbered[o.Set]
			list = append(list, o)
		}
		at.byClass[at.class] = list
	}
}

// The parts of a service's arrangement.
const (
	arrangedTuples = iota
	arrangedAims
	arrangedCounts // those that the model leaves out
	arrangedParts
)

// arrangement is what values.Arrange made of a service, compressed.
type arrangement struct {
	service  *Service
	parts    [arrangedParts][]byte
	suspects []values.Suspect // which are not for the query index, but come from the same table
}

func (a arrangement) empty() bool {
	return !slices.ContainsFunc(a.parts[:], func(part []byte) bool { return part != nil })
}

// arrangeOnce returns a function that has arrange run once for all its callers. They may so wait for the link, which they must not do on a mutex:
// that would stop the virtual time of a test.
func (p *placer) arrangeOnce() func() ([]arrangement, error) {
	turn, once := make(chan struct{}, 1), sync.OnceValues(p.arrange)
	return func() ([]arrangement, error) {
		turn <- struct{}{}
		defer func() { <-turn }()
		return once()
	}
}

// arrange returns those of the services that have spans in trees, in order.
func (p *placer) arrange() (all []arrangement, _ error) {
	for s, placed := range p.services {
		if placed.byClass != nil {
			all = append(all, arrangement{service: s})
		}
	}
	slices.SortFunc(all, func(a, b arrangement) int { return cmp.Compare(a.service.FirstRow, b.service.FirstRow) })
	err := background.Each(len(all), func(_, i int) error {
		s := all[i].service
		if err := all[i].work(values.Trees{Sets: &p.sets, Occupants: p.services[s].byClass}); err != nil {
			return fmt.Errorf("the attributes of %q: %w", s.Name, err)
		}
		p.services[s].byClass = nil
		return nil
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

// work finds the suspects, and makes the parts. If its counts cannot be derived, which only a bug would cause, there are none.
// Its attributes are then unknown, as every answer about them says, and the rest of the model still counts.
func (a *arrangement) work(trees values.Trees) error {
	s := a.service
	block, words, err := s.valueBlock()
	rows, failed := s.Rows()
	if err = cmp.Or(err, failed); err != nil {
		return err
	}
	defer background.Admit()() // only now, as the block may have had to cross the link
	err = values.Arrange(block, s.model.format.Values, words, trees, func(table *values.Table, made values.Arrangement) {
		a.suspects = table.Suspects(rows)
		for part, plain := range [...][]byte{made.Tuples, made.Aims, made.Derived} {
			if len(plain) > 0 {
				a.parts[part] = compressed(plain)
			}
		}
	})
	if errors.Is(err, values.ErrNotDerived) {
		slog.Error("a service's attributes cannot be read from its model", "service", s.Name, "error", err)
		return nil
	}
	return err
}

// Arranged reports whether trees decide any of the model's tuples.
func (m *Model) Arranged() (bool, error) {
	x, err := m.openQueryIndex()
	return err == nil && len(x.arrangements) > 0, err
}

// arranged returns a part of the service's arrangement, which may be empty. It adds its memory to bytes.
func (s *Service) arranged(part int, bytes *atomic.Int64) ([]byte, error) {
	x, err := s.model.openQueryIndex()
	if err != nil {
		return nil, err
	}
	b, err := x.load(x.arrangements[s.FirstRow][part])
	if err != nil || b == nil {
		return nil, err
	}
	b, err = decompressor.DecodeAll(b, nil)
	bytes.Add(2 * int64(len(b)))
	return b, err
}

// Tuples returns the table that the service's regenerated spans are assigned from, or nil in a model of version 2.
func (s *Service) Tuples() (*values.Table, error) {
	return s.tuples.get(&s.model.spares, func(bytes *atomic.Int64) (*values.Table, error) {
		read, err := s.Values()
		table, ok := read.(*values.Table)
		if err != nil || !ok {
			return nil, err
		}
		tuples, err := s.arranged(arrangedTuples, bytes)
		if err != nil {
			return nil, err
		}
		return table.Arranged(tuples)
	})
}

// HasTuples reports whether Tuples would return at once.
func (s *Service) HasTuples() bool { return s.tuples.value.Load() != nil }

// Aims returns the bands of duration that some of the service's spans should be assigned, or nil.
func (s *Service) Aims() (*values.Aims, error) {
	return s.aims.get(&s.model.spares, func(bytes *atomic.Int64) (*values.Aims, error) {
		aims, err := s.arranged(arrangedAims, bytes)
		if err != nil || aims == nil {
			return nil, err
		}
		bytes.Add(valuesExpansion * int64(len(s.layout)))
		layout, err := values.DecodeLayout(s.layout, s.model.format.Values)
		if err != nil {
			return nil, err
		}
		return values.ReadAims(layout, aims)
	})
}
