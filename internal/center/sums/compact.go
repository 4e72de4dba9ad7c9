package sums

import (
	"cmp"
	"encoding/binary"
	"io"
	"math"
	"sort"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// A block of history is a sums file for a longer period, divided into steps. A month's can take gigabytes,
// so compaction reads and writes a few services at a time, and never has a whole file in memory.

// batchBytes is about how much of its sources compaction reads at once.
const batchBytes = 16 << 20

// compaction is a block in the making.
type compaction struct {
	contents
	limits
	sources  []Source
	step     time.Duration
	services []string
	body     io.Writer
	sizes    []byte // of the sections written so far, for the index

	batch   []loaded       // by source: the sections of the services at hand
	gaveUp  []loaded       // by source: all of that table
	refused [][]int64      // by source: the steps in which it folded services away
	lacking map[int64]bool // the steps with spans that an earlier release summed; see WithoutExactCounts

	// What the block folds; see crowding.go.
	folded       map[string]*foldedNames // by service
	foldsNodes   bool
	refusedSteps map[int64]bool // those in which it folds services

	sections []byte // of the batch at hand
	tally    tally
	coder    sectionCoder
}

// Compact adds up sources into a block that starts at a time. Each row goes to the step in which its window starts,
// and a step of one nanosecond keeps all windows apart. It writes the block's body, and returns the index that must come before it.
func Compact(sources []Source, start time.Time, step time.Duration, body io.Writer) (index []byte, _ error) {
	return newCompaction(sources, start, step, body).ofSums()
}

func newCompaction(sources []Source, start time.Time, step time.Duration, body io.Writer) *compaction {
	return &compaction{
		contents: newContents(start), limits: blockLimits, sources: sources, step: step, body: body,
		lacking: map[int64]bool{}, folded: map[string]*foldedNames{}, refusedSteps: map[int64]bool{},
	}
}

func (c *compaction) ofSums() (index []byte, _ error) {
	for _, s := range c.sources {
		for _, key := range s.Dimensions {
			c.dimensions[key], c.dimensions[span.DimAdded] = true, true
		}
		if err := s.noteLacking(func(window time.Time) { c.lacking[c.stepOf(window)] = true }); err != nil {
			return nil, err
		}
	}
	c.listServices()
	if err := c.loadGaveUp(); err != nil {
		return nil, err
	}
	var sections [tables]sectionMaker
	for _, t := range [...]Table{Totals, Operations, Calls, Callers, GaveUp, Brief, Rows, Deployments, ExactCalls, ExactCallers} {
		sections[t] = c.addUp
	}
	if c.step == 1 {
		sections[Timeline], sections[Suspects] = c.copyTimeline, c.addUp
	}
	return c.write(sections)
}

// sectionMaker returns a service's section of a table.
type sectionMaker func(t Table, service string) ([]byte, error)

// write writes the body, and returns the index. A table without a maker is empty.
func (c *compaction) write(sections [tables]sectionMaker) (index []byte, _ error) {
	for t := range tables {
		if err := c.writeTable(t, sections[t]); err != nil {
			return nil, err
		}
	}
	return c.encodeIndex(c.services, c.sizes), nil
}

func (c *compaction) writeTable(t Table, section sectionMaker) error {
	if section == nil {
		c.sizes = append(c.sizes, make([]byte, len(c.services))...)
		return nil
	}
	for rest := c.services; len(rest) > 0; {
		n, err := c.loadBatch(t, rest)
		sections := c.sections[:0]
		background.Last(func() {
			for i := 0; i < n && err == nil; i++ {
				var b []byte
				b, err = section(t, rest[i])
				sections, c.sizes = append(reuse.Reserve(sections, len(b)), b...), binary.AppendUvarint(c.sizes, uint64(len(b)))
			}
		})
		if c.sections = sections; err == nil {
			_, err = c.body.Write(sections)
		}
		if rest = rest[n:]; err != nil {
			return err
		}
	}
	return nil
}

// loadBatch reads the sections of the first few of some services, and returns how many those are.
func (c *compaction) loadBatch(t Table, services []string) (n int, err error) {
	// extent is what the sources have from the first service to another. That includes any nodes between them that are folded.
	extent := func(last string) (bytes int64) {
		for _, s := range c.sources {
			from, _ := s.Find(services[0])
			to, _ := s.Find(last + "\x00")
			bytes += s.Offset(t, to) - s.Offset(t, from)
		}
		return bytes
	}
	n = max(sort.Search(len(services), func(i int) bool { return extent(services[i]) > batchBytes }), 1)
	c.batch = make([]loaded, len(c.sources))
	for i := 0; i < len(c.sources) && err == nil; i++ {
		from, _ := c.sources[i].Find(services[0])
		to, _ := c.sources[i].Find(services[n-1] + "\x00")
		c.batch[i], err = c.sources[i].load(t, from, to)
	}
	return n, err
}

// eachRow calls fn with the rows that go into the section of a service of the batch.
func (c *compaction) eachRow(t Table, service string, fn func(*Source, *Row)) error {
	for i := range c.sources {
		s := &c.sources[i]
		if err := c.scanParts(s, t, s.parts(c.batch[i], t, service), func(r *Row) { fn(s, r) }); err != nil {
			return err
		}
	}
	return c.eachFoldedRow(t, service, fn)
}

func (c *compaction) scanParts(s *Source, t Table, parts Parts, fn func(*Row)) error {
	keep, each := s.Keep, fn
	if t == Deployments && !s.First.IsZero() { // a model's rows hold for all its windows, whatever their date
		keep, each = everyWindow, func(r *Row) { r.Window = s.First; fn(r) }
	}
	return parts(func(rows []byte) error {
		return cmp.Or(s.Scan(rows, new(Row), keep, each), c.tally.added(len(rows)))
	})
}

// stepOf returns the start of a window's step, in milliseconds from that of the block.
func (c *compaction) stepOf(window time.Time) int64 {
	return window.Sub(c.base).Truncate(c.step).Milliseconds()
}

// addUp returns the section with the sum of the sources' rows.
func (c *compaction) addUp(t Table, service string) ([]byte, error) {
	err := c.gather(t, service)
	switch {
	case err != nil:
	case t == ExactCalls && service == WithoutExactCounts:
		for step := range c.lacking {
			c.tally.of(Key{}).at(step).add(&Value{Count: 1}, 1)
		}
	case t == GaveUp:
		c.addGaveUp(service)
	case len(c.tally.keys) > 0 && t != Deployments && t != Suspects:
		err = c.flagShortfalls(t, service)
	}
	if err != nil {
		return nil, err
	}
	return c.tally.encode(&c.coder)
}

// gather sets the tally to the sources' rows of a service.
func (c *compaction) gather(t Table, service string) error {
	change := c.rewriteFor(t, service)
	if err := c.gatherUpTo(c.keys, t, service, change); err != nil || len(c.tally.keys) <= c.keys {
		return err
	}
	change, err := c.thin(t, service, change)
	if err != nil {
		return err
	}
	return c.gatherUpTo(math.MaxInt, t, service, change)
}

// gatherUpTo stops once the tally has more than so many keys. It writes out in each key what the version of its file only implies.
func (c *compaction) gatherUpTo(keys int, t Table, service string, change rewrite) error {
	c.tally.reset()
	var last *Source
	var implied Key
	var window time.Time
	step := c.stepOf(window)
	return c.eachRow(t, service, func(s *Source, r *Row) {
		if s != last {
			last, implied = s, s.impliedIn(t)
		}
		if r.Window != window {
			window, step = r.Window, c.stepOf(r.Window)
		}
		switch {
		case len(c.tally.keys) > keys:
		case change == nil && implied == (Key{}) && !s.old:
			c.tally.adder.Add(c.tally.withID(r.ID()).at(step), r, 1, true)
		default:
			k, became := r.Key().with(implied), exact
			if change != nil {
				became = change(&k)
			}
			if became == left {
				return
			}
			sum := c.tally.of(k).at(step)
			if c.tally.adder.Add(sum, r, 1, true); became != exact {
				sum.add(&Value{Coarsened: became == coarsened, MayBeLow: became == mayBeLow}, 1)
			}
			if became == coarsened && t == Operations {
				c.folded[service].steps[step] = true
			}
		}
	})
}

// copyTimeline returns the sources' rows as they are. They have their counts in their names, so they do not add up by key.
func (c *compaction) copyTimeline(t Table, service string) (rows []byte, _ error) {
	c.tally.reset()
	err := c.eachRow(t, service, func(s *Source, r *Row) {
		if !s.OfJoins {
			rows = appendRow(rows, r.Window.Sub(c.base), Key{Name: string(r.Name), Kind: r.Kind, Marks: r.Marks}, r.Value(false))
		}
	})
	return blockOf(t, rows), err
}
