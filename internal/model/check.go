package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
)

// Totals is how much went into a model. They are equal in and out, whatever the model gives up.
type Totals struct {
	Spans   uint64 `json:"spans"`
	Errors  uint64 `json:"errors"`
	Samples uint64 `json:"samples"` // of profiles
}

// Add adds o to t.
func (t *Totals) Add(o Totals) {
	t.Spans, t.Errors, t.Samples = t.Spans+o.Spans, t.Errors+o.Errors, t.Samples+o.Samples
}

// Depth is about how many bytes of trees a check decodes, and as many of attributes and stacks. journal/commit-check.md has the costs.
type Depth int64

// The depths.
const (
	Shallow Depth = 0
	Sampled Depth = 1 << 20
	Whole   Depth = math.MaxInt64
)

// Check returns an error unless a file opens and holds what was taken. What it decodes is chosen by
// the file's hash. If that is not all, it goes by the spans that the encoder counted.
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
	whole, err := false, m.ProfileTotals("", func(_ string, _ time.Time, s *stacks.Series) { held.Samples += s.Samples })
	if err == nil && depth > Shallow {
		if whole, err = m.countSpans(&held, int64(depth)); err == nil {
			err = m.DecodeDetails(depth, depth)
		}
	}
	if !whole && held.Spans <= taken.Spans && held.Errors <= taken.Errors {
		held.Spans, held.Errors = summary, taken.Errors
	}
	if err == nil && (held != taken || summary != taken.Spans) {
		err = fmt.Errorf("the model holds %+v and its summary says %d spans, but %+v went in", held, summary, taken)
	}
	return err
}

// countSpans adds the flat spans to t, and those of about so many bytes of trees. It reports whether that was all.
func (m *Model) countSpans(t *Totals, treeBytes int64) (whole bool, _ error) {
	add := func(n uint64, status span.Status) {
		t.Add(Totals{Spans: n, Errors: n * uint64(bit(status == span.StatusError))})
	}
	u, err := m.newUnpacker()
	if err != nil {
		return false, err
	}
	table, err := m.Flat()
	if err != nil {
		return false, err
	}
	for _, c := range table.Cells {
		add(c.Durations.Count(), c.Status)
	}
	for _, i := range rand.New(rand.NewPCG(m.id, 0)).Perm(len(m.chunks)) {
		if treeBytes <= 0 {
			return false, nil
		}
		c := m.chunks[i]
		err := u.each(c, func(g *unpacked) {
			for _, b := range g.Blocks {
				for _, cell := range b.Cells {
					add(uint64(cell.Count), g.Paths[cell.Path].Status)
				}
			}
		})
		if err != nil {
			return false, err
		}
		treeBytes -= c.size
	}
	return true, nil
}

// DecodeDetails decodes attribute values and stacks, and keeps none. The decoder of stacks checks that each tree adds up to its total.
func (m *Model) DecodeDetails(values, stacks Depth) error {
	var all []*Service
	for s, err := range m.services("") {
		if err != nil {
			return err
		}
		all = append(all, s)
	}
	ofValues, ofStacks := make([]bool, len(all)), make([]bool, len(all))
	for _, i := range rand.New(rand.NewPCG(m.id, 1)).Perm(len(all)) {
		s := all[i]
		ofValues[i], ofStacks[i] = values > 0 && s.attrBlob.size > 0, stacks > 0 && s.stackBlob.size > 0
		values, stacks = values-Depth(s.attrBlob.size), stacks-Depth(s.stackBlob.size+s.symbolBlob.size)
	}
	return background.Each(len(all), func(_, i int) error { // in the file's order, to keep up with a link
		if ofValues[i] {
			if _, err := all[i].decodeValues(); err != nil {
				return fmt.Errorf("the attributes of %q: %w", all[i].Name, err)
			}
		}
		if ofStacks[i] {
			if _, err := all[i].decodeProfiles(); err != nil {
				return fmt.Errorf("the profiles of %q: %w", all[i].Name, err)
			}
		}
		return nil
	})
}
