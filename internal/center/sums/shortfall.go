package sums

import (
	"slices"

	"tracefold/internal/model/names"
)

// A model may fold a name or a whole service away, and a reader then finds that out from the name's absence; see Catch.
// In a block of history, another model may have brought the name. So compaction writes those flags into the rows themselves.

// shortfall is what the sources may have folded away of one service in one step.
type shortfall struct {
	whole bool
	folds []Folds
}

// touches reports whether a row may be low.
func (s shortfall) touches(k Key) bool {
	return s.whole || slices.ContainsFunc(s.folds, func(f Folds) bool {
		return !f.Own[k.Name] && slices.ContainsFunc(f.Catches, func(c Catch) bool { return c.Kind == k.Kind && c.Status == k.Status && c.Takes(k.Name) })
	})
}

// flagShortfalls flags the rows that any source may have been short of.
// Where such a row has no spans in a step, it gets an empty one to carry the flag.
func (c *compaction) flagShortfalls(t Table, service string) error {
	short := map[int64]shortfall{}
	for i := range c.sources {
		if len(c.gaveUp[i].data) == 0 {
			continue
		}
		if len(c.refused[i]) > 0 && !c.sources[i].Has(service) {
			for _, step := range c.refused[i] {
				short[step] = shortfall{true, short[step].folds}
			}
		}
		if t != Operations && t != Rows {
			continue
		}
		if err := c.noteFolds(i, service, short); err != nil {
			return err
		}
	}
	for step, s := range short {
		for i := range c.tally.keys {
			if sums := &c.tally.keys[i]; s.touches(sums.Key) {
				sums.at(step).add(&Value{MayBeLow: true}, 1)
			}
		}
	}
	return nil
}

// loadGaveUp reads what each source gave up, and finds the services that the block cannot vouch for.
func (c *compaction) loadGaveUp() (err error) {
	c.gaveUp, c.refused = make([]loaded, len(c.sources)), make([][]int64, len(c.sources))
	for i := range c.sources {
		s := &c.sources[i]
		if c.gaveUp[i], err = s.load(GaveUp, 0, s.Len()); err != nil {
			return err
		}
		err = s.scan(c.gaveUp[i], GaveUp, names.OtherServices, s.Keep, func(r *Row) { c.refused[i] = append(c.refused[i], c.stepOf(r.Window)) })
		if err != nil {
			return err
		}
		for j := 0; j < len(c.services) && len(c.refused[i]) > 0; j++ {
			if !s.Has(c.services[j]) {
				c.partial[c.services[j]] = true
			}
		}
	}
	return nil
}

// noteFolds adds the names that a source folded of a service.
func (c *compaction) noteFolds(source int, service string, short map[int64]shortfall) error {
	s := &c.sources[source]
	gaveUp, err := s.UnpackAs(GaveUp, s.section(c.gaveUp[source], GaveUp, service), Grain{})
	if err != nil || !FoldsNames(gaveUp) {
		return err
	}
	i, _ := s.Find(service)
	operations, err := s.load(Operations, i, i+1)
	if err != nil {
		return err
	}
	f, err := s.Folds(s.parts(operations, Operations, service), s.Keep)
	byStep := map[int64][]Catch{}
	for _, catch := range f.Catches {
		byStep[c.stepOf(catch.Window)] = append(byStep[c.stepOf(catch.Window)], catch)
	}
	for step, catches := range byStep {
		short[step] = shortfall{short[step].whole, append(short[step].folds, Folds{catches, f.Own})}
	}
	return err
}
