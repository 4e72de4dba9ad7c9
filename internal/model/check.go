package model

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/values"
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
	if depth == Shallow {
		var h Heads
		for _, w := range m.summary.Windows {
			h.Spans += w.Spans
		}
		err := m.ProfileTotals("", func(_ string, _ time.Time, s *stacks.Series) { h.Samples = stacks.Plus(h.Samples, s.Samples) })
		return cmp.Or(err, h.Check(taken))
	}
	c, err := m.NewChecker(taken)
	if err != nil {
		return err
	}
	held, err := c.Decode(0, m.size)
	return cmp.Or(err, held.Check(taken))
}

// Check returns an error unless t, which a model holds, is what was taken.
func (t Totals) Check(taken Totals) error {
	if t != taken {
		return fmt.Errorf("the model holds %+v, but %+v went in", t, taken)
	}
	return nil
}

// Check is the Shallow check of a model whose parts are elsewhere.
func (h Heads) Check(taken Totals) error {
	return Totals{h.Spans, taken.Errors, h.Samples}.Check(taken)
}

// Checker decodes a model a stretch of its file at a time, so that several nodes can share a Whole check.
type Checker struct {
	u     *unpacker
	taken Totals
}

// NewChecker reads only the model's head.
func (m *Model) NewChecker(taken Totals) (*Checker, error) {
	u, err := m.newUnpacker()
	return &Checker{u, taken}, err
}

// Decode decodes all that begins from one offset up to another, and returns what that holds. The stretch that begins the file also has the head checked.
func (c *Checker) Decode(from, to int64) (held Totals, err error) {
	m, in := c.u.Model, stretchOfFile{from, to}
	if from == 0 {
		if held, err = c.decodeHead(); err != nil {
			return held, err
		}
	}
	chunks := slices.DeleteFunc(slices.Clone(m.chunks), func(ch chunk) bool { return !in.has(ch.blob) })
	for _, ch := range chunks {
		err = cmp.Or(err, c.u.each(ch, func(g *unpacked) {
			for _, b := range g.Blocks {
				for _, cell := range b.Cells {
					held.addSpans(uint64(cell.Count), g.Paths[cell.Path].Status)
				}
			}
		}))
	}
	for s, listErr := range m.services("") {
		if err = cmp.Or(err, listErr); err != nil {
			break
		}
		err = s.decodeDetails(in, &held)
	}
	return held, err
}

type stretchOfFile struct{ from, to int64 }

func (s stretchOfFile) has(b blob) bool { return b.size > 0 && s.from <= b.offset && b.offset < s.to }

func (t *Totals) addSpans(n uint64, status span.Status) {
	t.Add(Totals{Spans: n, Errors: n * uint64(bit(status == span.StatusError))})
}

// decodeHead checks the summary and the timelines, and returns what the flat cells hold.
func (c *Checker) decodeHead() (held Totals, _ error) {
	m, summary := c.u.Model, uint64(0)
	for _, w := range m.summary.Windows {
		summary += w.Spans
	}
	if summary != c.taken.Spans {
		return held, fmt.Errorf("the model's summary says %d spans, but %d went in", summary, c.taken.Spans)
	}
	table, err := m.Flat()
	if err != nil {
		return held, err
	}
	for _, cell := range table.Cells {
		held.addSpans(cell.Durations.Count(), cell.Status)
	}
	if m.HasTimelines() {
		err = m.checkTimelines(c.taken)
	}
	return held, err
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

// DecodeDetails decodes all attribute values and stacks, and keeps none. It leaves to the query index the tables whose counts follow from the trees.
// The decoder of stacks checks that each tree adds up to its total.
func (m *Model) DecodeDetails() error {
	var all []*Service
	for s, err := range m.services("") {
		if err != nil {
			return err
		}
		all = append(all, s)
	}
	return background.Each(len(all), func(_, i int) error { // in the file's order, to keep up with a link
		return all[i].decodeDetails(stretchOfFile{0, m.size}, new(Totals))
	})
}

// decodeDetails decodes those of a service's values and stacks that lie in a stretch, and adds their samples to t.
func (s *Service) decodeDetails(in stretchOfFile, t *Totals) error {
	if in.has(s.attrBlob) {
		room := values.Rooms.Get()
		_, err := s.decodeShipped(room)
		if values.Rooms.Put(room); err != nil && !errors.Is(err, values.ErrLeftOut) {
			return fmt.Errorf("the attributes of %q: %w", s.Name, err)
		}
	}
	if in.has(s.stackBlob) {
		series, err := s.decodeProfiles()
		if err != nil {
			return fmt.Errorf("the profiles of %q: %w", s.Name, err)
		}
		for _, one := range series {
			t.Add(Totals{Samples: one.Samples})
		}
	}
	return nil
}
