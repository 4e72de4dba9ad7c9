package sums

import (
	"cmp"
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/model/names"
	"tracefold/internal/span"
)

// A block of history is a sums file for a longer period, divided into steps. A month's can take gigabytes,
// so compaction reads and writes a few services at a time, and never has a whole file in memory.

// batchBytes is about how much of its sources compaction reads at once.
const batchBytes = 16 << 20

// Source is the part of a file that goes into a block.
type Source struct {
	*Index
	Read func(offset, n int64) ([]byte, error)
	Keep func(window time.Time) bool
	// ByStep is for a source that is a block itself. Otherwise only its totals are read.
	ByStep bool
	// First is for one that is not: the first window that it keeps.
	First time.Time
	// OfJoins means that it has what joins changed, and so no timeline.
	OfJoins bool
}

// compaction is a block in the making.
type compaction struct {
	sources  []Source
	start    time.Time
	step     time.Duration
	services []string
	body     io.Writer
	sizes    []byte // of the sections written so far, for the index

	batch   []loaded // by source: the sections of the services at hand
	gaveUp  []loaded // by source: all of that table
	adder   Adder
	scratch Scratch
	coder   sectionCoder
}

// loaded is some bytes of a file.
type loaded struct {
	offset int64
	data   []byte
}

// load reads the sections of a table's services, from one number to before another.
func (s *Source) load(t Table, from, to int) (l loaded, err error) {
	if l.offset = s.Offset(t, from); l.offset < s.Offset(t, to) {
		l.data, err = s.Read(l.offset, s.Offset(t, to)-l.offset)
	}
	return l, err
}

// rows returns a service's rows, whose section has been loaded.
func (s *Source) rows(l loaded, t Table, service string) ([]byte, error) {
	i, ok := s.Find(service)
	if !ok {
		return nil, nil
	}
	return UnpackAs(l.data[s.Offset(t, i)-l.offset:s.Offset(t, i+1)-l.offset], Grain{ByStep: s.ByStep})
}

// Compact adds up sources into a block that starts at a time. Each row goes to the step in which its window starts,
// and a step of one nanosecond keeps all windows apart. It writes the block's body, and returns the index that must come before it.
func Compact(sources []Source, start time.Time, step time.Duration, body io.Writer) (index []byte, err error) {
	c := &compaction{sources: sources, start: start, step: step, body: body, gaveUp: make([]loaded, len(sources))}
	dimensions := map[string]bool{}
	for i, s := range sources {
		for _, key := range s.Dimensions {
			dimensions[key], dimensions[span.DimAdded] = true, true
		}
		if c.gaveUp[i], err = s.load(GaveUp, 0, s.Len()); err != nil {
			return nil, err
		}
	}
	c.listServices()
	for t := range tables {
		var section func(Table, string) ([]byte, error)
		switch t {
		case Totals, Operations, Calls, Callers, CallCounts, GaveUp, Brief, Rows, Deployments:
			section = c.addUp
		case Timeline:
			if step == 1 {
				section = c.copyTimeline
			}
		case Suspects:
			if step == 1 {
				section = c.addUp
			}
		}
		if err := c.writeTable(t, section); err != nil {
			return nil, err
		}
	}
	return encodeIndex(start, dimensions, c.services, c.sizes), nil
}

// listServices sets c.services to those of the sources.
func (c *compaction) listServices() {
	all := map[string]bool{}
	for _, s := range c.sources {
		for i := range s.Len() {
			all[s.Service(i)] = true
		}
	}
	c.services = slices.Sorted(maps.Keys(all))
}

// writeTable writes what a function returns for each service. If that is nil, the table is empty.
func (c *compaction) writeTable(t Table, section func(t Table, service string) ([]byte, error)) error {
	if section == nil {
		c.sizes = append(c.sizes, make([]byte, len(c.services))...)
		return nil
	}
	for rest := c.services; len(rest) > 0; {
		n, err := c.loadBatch(t, rest)
		var sections []byte
		background.Do(func() {
			for i := 0; i < n && err == nil; i++ {
				var b []byte
				b, err = section(t, rest[i])
				sections, c.sizes = append(sections, b...), binary.AppendUvarint(c.sizes, uint64(len(b)))
			}
		})
		if err == nil {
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
	for bytes := int64(0); n < len(services) && bytes < batchBytes; n++ {
		for _, s := range c.sources {
			if i, ok := s.Find(services[n]); ok {
				bytes += s.Offset(t, i+1) - s.Offset(t, i)
			}
		}
	}
	c.batch = make([]loaded, len(c.sources))
	for i := 0; i < len(c.sources) && err == nil; i++ {
		from, _ := c.sources[i].Find(services[0])
		to, _ := c.sources[i].Find(services[n-1] + "\x00")
		c.batch[i], err = c.sources[i].load(t, from, to)
	}
	return n, err
}

// scan calls fn with the rows that a source has for a service of the batch.
func (c *compaction) scan(source int, t Table, service string, fn func(*Row)) error {
	s := &c.sources[source]
	rows, err := s.rows(c.batch[source], t, service)
	if err != nil || len(rows) == 0 {
		return err
	}
	if t == Deployments && !s.First.IsZero() { // a model's rows hold for all its windows, whatever their date
		return s.Scan(rows, new(Row), func(time.Time) bool { return true }, func(r *Row) { r.Window = s.First; fn(r) })
	}
	return s.Scan(rows, new(Row), s.Keep, fn)
}

// stepOf returns the start of a window's step, in milliseconds from that of the block.
func (c *compaction) stepOf(window time.Time) int64 {
	return window.Sub(c.start).Truncate(c.step).Milliseconds()
}

// stepSums is the sums of one key, by stepOf.
type stepSums map[int64]*Sum

// addUp returns the section with the sum of the sources' rows.
func (c *compaction) addUp(t Table, service string) ([]byte, error) {
	defer c.adder.Reset()
	byKey, err := c.gather(t, service)
	if err == nil && len(byKey) > 0 && t != GaveUp && t != Deployments {
		err = c.flagShortfalls(t, service, byKey)
	}
	if err != nil {
		return nil, err
	}
	return c.encode(byKey)
}

// gather adds up the sources' rows of a service. It writes out in each key what the version of its file only implies.
func (c *compaction) gather(t Table, service string) (map[Key]stepSums, error) {
	byKey, byImplied := map[Key]stepSums{}, map[Key]map[string]stepSums{}
	for i, s := range c.sources {
		var implied Key
		switch t {
		case Rows:
			implied.Dimensions = s.Implied()
		case GaveUp:
			implied.Marks = s.FlagMarks()
		}
		if byImplied[implied] == nil {
			byImplied[implied] = map[string]stepSums{}
		}
		byID := byImplied[implied]
		err := c.scan(i, t, service, func(r *Row) {
			steps := byID[string(r.ID())]
			if steps == nil {
				k := r.Key()
				k.Dimensions, k.Marks = k.Dimensions+implied.Dimensions, k.Marks|implied.Marks
				steps = sumsOf(byKey, k)
				byID[string(r.ID())] = steps
			}
			c.adder.Add(steps.at(c.stepOf(r.Window)), r, 1, true)
		})
		if err != nil {
			return nil, err
		}
	}
	return byKey, nil
}

func sumsOf(byKey map[Key]stepSums, k Key) stepSums {
	if byKey[k] == nil {
		byKey[k] = stepSums{}
	}
	return byKey[k]
}

func (s stepSums) at(step int64) *Sum {
	sum := s[step]
	if sum == nil {
		sum = new(Sum)
		s[step] = sum
	}
	return sum
}

func (c *compaction) encode(byKey map[Key]stepSums) ([]byte, error) {
	used := map[int64]bool{}
	for _, sums := range byKey {
		for step := range sums {
			used[step] = true
		}
	}
	steps, all, key := slices.Sorted(maps.Keys(used)), make([]series, 0, len(byKey)), []byte(nil)
	for k, sums := range byKey {
		first := len(all) // steps with other flags make another series
		for step, sum := range sums {
			v, err := c.adder.Value(sum, &c.scratch, false)
			if err != nil {
				return nil, err
			}
			key = appendSeriesKey(key[:0], k, v)
			i := first + slices.IndexFunc(all[first:], func(s series) bool { return s.key == string(key) })
			if i < first {
				i, all = len(all), append(all, series{string(key), make([]Value, len(steps))})
			}
			at, _ := slices.BinarySearch(steps, step)
			all[i].steps[at] = Value{Count: max(v.Count, 1), Errors: v.Errors, Durations: slices.Clone(v.Durations)}
		}
	}
	slices.SortFunc(all, func(a, b series) int { return strings.Compare(a.key, b.key) })
	return c.coder.encode(steps, all), nil
}

// copyTimeline returns the sources' rows as they are. They have their counts in their names, so they do not add up by key.
func (c *compaction) copyTimeline(t Table, service string) (rows []byte, err error) {
	for i := 0; i < len(c.sources) && err == nil; i++ {
		if !c.sources[i].OfJoins {
			err = c.scan(i, t, service, func(r *Row) {
				rows = appendRow(rows, r.Window.Sub(c.start), Key{Name: string(r.Name), Kind: r.Kind}, r.Value(false))
			})
		}
	}
	return blockOf(t, rows), err
}

// shortfall is what the sources may have folded away of one service in one step. See Catch.
type shortfall struct {
	whole bool
	folds []Folds
}

// touches reports whether a row of a table may be low.
func (s shortfall) touches(k Key) bool {
	return s.whole || slices.ContainsFunc(s.folds, func(f Folds) bool {
		return !f.Own[k.Name] && slices.ContainsFunc(f.Catches, func(c Catch) bool { return c.Kind == k.Kind && c.Status == k.Status && c.Takes(k.Name) })
	})
}

// flagShortfalls flags the rows that any source may have been short of, since a block cannot tell later which source had a name.
// Where such a row has no spans in a step, it gets an empty one to carry the flag.
func (c *compaction) flagShortfalls(t Table, service string, byKey map[Key]stepSums) (err error) {
	short := map[int64]shortfall{}
	for i := 0; i < len(c.sources) && err == nil; i++ {
		switch s := &c.sources[i]; {
		case len(c.gaveUp[i].data) == 0:
		case !s.Has(service):
			var refused []byte
			refused, err = s.rows(c.gaveUp[i], GaveUp, names.OtherServices)
			err = cmp.Or(err, s.Scan(refused, new(Row), s.Keep, func(r *Row) { short[c.stepOf(r.Window)] = shortfall{whole: true} }))
		case t == Operations || t == Rows:
			err = c.noteFolds(i, service, short)
		}
	}
	for step, s := range short {
		for k, sums := range byKey {
			if s.touches(k) {
				sums.at(step).add(&Value{MayBeLow: true}, 1)
			}
		}
	}
	return err
}

// noteFolds adds the names that a source folded of a service.
func (c *compaction) noteFolds(source int, service string, short map[int64]shortfall) error {
	s := &c.sources[source]
	rows, err := s.rows(c.gaveUp[source], GaveUp, service)
	if err != nil || !FoldsNames(rows) {
		return err
	}
	i, _ := s.Find(service)
	operations, err := s.load(Operations, i, i+1)
	if err == nil {
		rows, err = s.rows(operations, Operations, service)
	}
	if err != nil {
		return err
	}
	f, err := s.Folds(rows, s.Keep)
	byStep := map[int64][]Catch{}
	for _, catch := range f.Catches {
		byStep[c.stepOf(catch.Window)] = append(byStep[c.stepOf(catch.Window)], catch)
	}
	for step, catches := range byStep {
		short[step] = shortfall{short[step].whole, append(short[step].folds, Folds{catches, f.Own})}
	}
	return err
}
