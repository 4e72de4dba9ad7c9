package values

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/shared"
	"tracefold/internal/span"
)

// Layout is a service's classes: all that it takes to give each span its place.
type Layout struct {
	classes  []Class  // in order of row, status, window and caller
	order    []uint64 // their rows and statuses, to search by
	allBands int
	byWindow bool // see ByWindow
	plain    bool // see Dialect
	partial  bool // some spans' values were not counted
}

// Class is the spans of one row, status and window, and of one caller if those have other classes.
type Class struct {
	row    int
	status span.Status
	window int64 // as a number of windows since 1970; 0 unless the layout is ByWindow
	caller Caller
	bands  []band // at least one
	before int    // the bands of the classes before it, once it is coded
	varies bool   // it has factors

	derived uint64 // a bit for each column whose counts follow from the trees
	fixed   []fixed
	factors []factor
}

// band is the spans of a class from one bucket up to the next band's.
type band struct {
	from uint16
	n    uint32
}

// fixed is a value that all spans of a class have.
type fixed struct {
	column int
	value  uint32
}

// factor counts the combinations of some columns in a class.
type factor struct {
	columns []int
	values  []uint32 // tuple by tuple, in order
	counts  []uint32 // by tuple
	// Tuples that have the same causes make a subset. If there are several subsets and
	// several bands, quotas has the spans of each subset in each band, band by band.
	subsets []subset
	quotas  []uint32
	// If it has several periods, each has its own tuples, and periodEnds says where those end.
	periods    periods
	periodEnds []int

	shuffle shuffle // of all its places, if it has no quotas. Only a reader has it.
}

type subset struct {
	causes uint16
	spans  uint32
	size   int // its number of tuples
	// Only a reader has these.
	tuples []int32
	ends   []uint32 // the spans of each tuple and of those before it
}

func (f *factor) tuple(i int) []uint32 { return f.values[i*len(f.columns):][:len(f.columns)] }

// Table is one service's values in one model. It is immutable.
type Table struct {
	others []Class // those that Within left out

	Layout
	keys    []tableKey
	pairs   []*span.Pair // key by key, each in the order of its words
	columns []column
	causes  []cause

	resources []*span.Resource  // by value of resourceColumn
	orders    map[*factor]order // see Arranged
	derived   bool              // its derived counts have just come from the trees
	byShared  *reuse.Numbers    // see find
}

// The columns whose values are bundles of pairs. Each key that is in none of them has its own.
const (
	resourceColumn = iota
	eventColumn    // the names of events, of which a span may have several
	rareColumn     // the keys that a service uses least, if it has many
	bundles
	// maxColumns bounds the work for each span. It does not bound the keys.
	maxColumns = 64
)

type tableKey struct {
	first, end uint32 // its pairs
	column     int
	short      bool // intake made some uses opaque that may have had one of its values
}

// absent is the value of a span that has nothing in a column.
const absent = 0

type column struct {
	values [][]uint32 // the pairs of each
	// These only help to code it. A specific column's values go with the row, and given
	// is the earlier column that mostly decides its value, or itself.
	specific bool
	given    int
	// doubtful means that the key may go with the trace, though some shard could not tell. Its trees then have guesses at their cuts.
	doubtful bool

	key    shared.Key
	hash   uint64       // the same in every service
	hashes []uint64     // by value, likewise
	only   []*span.Pair // by value: its pair, if it has just one
	ratios [2]float64   // for shuffling its factors' places, and those in their subsets
	causes []uint16     // by value: a bit for each cause that it has
}

type cause struct {
	pairs     []uint32  // rising; several if all those are slow alike
	slowdown  int64     // in sixteenths of an octave
	evidence  uint64    // in nats
	tails     [2]uint16 // the buckets of its p99 and of its server spans', the lower first; 0 in a plain table
	durations []band    // a bucket each; the first also holds all that are shorter
}

// ByWindow reports whether each window's spans are counted by themselves, as they are since version 5 of the model.
// Before that, a row's late and early spans shared their counts with the others.
func (l *Layout) ByWindow() bool { return l.byWindow }

// Class returns the number of the class of a row's spans in a window and under a caller, or -1.
// The window's first class takes the callers that have none of their own.
func (l *Layout) Class(row int, status span.Status, window int64, caller Caller) int {
	from, to := l.Classes(row, status)
	return l.ClassAmong(from, to, window, caller)
}

// InWindow narrows what Classes returned to the classes that have the spans of a window.
func (l *Layout) InWindow(from, to int, window int64) (int, int) {
	if !l.byWindow {
		return from, to
	}
	all := l.classes[from:to]
	return from + sort.Search(len(all), func(i int) bool { return all[i].window >= window }),
		from + sort.Search(len(all), func(i int) bool { return all[i].window > window })
}

// ClassAmong is Class, given what Classes returned.
func (l *Layout) ClassAmong(from, to int, window int64, caller Caller) int {
	switch from, to = l.InWindow(from, to, window); to - from {
	case 0:
		return -1
	case 1:
		return from
	}
	at, found := slices.BinarySearchFunc(l.classes[from:to], caller, func(c Class, caller Caller) int { return cmp.Compare(c.caller, caller) })
	return from + at*bit(found)
}

// Classes returns the numbers of the classes of a row and status, from one up to another.
func (l *Layout) Classes(row int, status span.Status) (from, to int) {
	return l.before(row, status), l.before(row, status+1)
}

// before returns the number of classes before those of a row and status.
func (l *Layout) before(row int, status span.Status) int {
	at, _ := slices.BinarySearch(l.order, orderOf(row, status))
	return at
}

func orderOf(row int, status span.Status) uint64 { return uint64(row)<<8 | uint64(status) }

func (c *Class) compare(other *Class) int {
	return cmp.Or(c.row-other.row, cmp.Compare(c.status, other.status), cmp.Compare(c.window, other.window), cmp.Compare(c.caller, other.caller))
}

// Bands returns the number of a class's bands, or 0 if its spans need no places, as they are all alike and all counted.
func (l *Layout) Bands(class int) int {
	if class < 0 || !l.classes[class].varies && !l.partial {
		return 0
	}
	return len(l.classes[class].bands)
}

// Partial reports whether some spans' values were not counted. Those spans have the ordinals past their bands' Spans, and get no values.
func (l *Layout) Partial() bool { return l.partial }

// FirstBand returns the place of a class's first band among those of all classes, which AllBands counts. Each class has one at least.
func (l *Layout) FirstBand(class int) int { return l.classes[class].before }

// AllBands returns the number of all classes' bands.
func (l *Layout) AllBands() int { return l.allBands }

// Band returns the band of a duration.
func (l *Layout) Band(class int, ns int64) int { return l.BandFrom(class, 0, ns) }

// BandFrom is Band for a duration that is known to reach some band.
func (l *Layout) BandFrom(class, band int, ns int64) int {
	for bands, bucket := l.classes[class].bands, grid.Of(ns); band+1 < len(bands) && bands[band+1].from <= bucket; {
		band++
	}
	return band
}

// Bounds returns the least and the most nanoseconds of a band.
func (l *Layout) Bounds(class, band int) (least, most int64) { return l.classes[class].bounds(band) }

func (c *Class) bounds(band int) (least, most int64) {
	if most = math.MaxInt64; band > 0 {
		least, _ = grid.Bounds(c.bands[band].from)
	}
	if band+1 < len(c.bands) {
		_, most = grid.Bounds(c.bands[band+1].from - 1)
	}
	return least, most
}

// AllClasses returns the number of classes.
func (l *Layout) AllClasses() int { return len(l.classes) }

// ClassSpans returns the number of spans in a class.
func (l *Layout) ClassSpans(class int) uint32 { return l.classes[class].spans() }

// Spans returns the number of spans in a band.
func (l *Layout) Spans(class, band int) uint32 { return l.classes[class].bands[band].n }

func (c *Class) spans() (n uint32) {
	for _, b := range c.bands {
		n += b.n
	}
	return n
}

// markCauses tells each column which causes its new values have.
func (t *Table) markCauses() {
	for i := range t.columns {
		col := &t.columns[i]
		for _, pairs := range col.values[len(col.causes):] {
			var causes uint16
			for j, c := range t.causes {
				for _, p := range pairs {
					_, has := slices.BinarySearch(c.pairs, p)
					causes |= uint16(bit(has)) << j
				}
			}
			col.causes = append(col.causes, causes)
		}
	}
}

func (t *Table) causesOf(f *factor, tuple int) (causes uint16) {
	for j, v := range f.tuple(tuple) {
		causes |= t.columns[f.columns[j]].causes[v]
	}
	return causes
}

// subset appends a factor's subsets to none, in order and without their tuples.
func (t *Table) subset(f *factor, subsets []subset) []subset {
	at := 0
	for tuple, n := range f.counts {
		if causes := t.causesOf(f, tuple); tuple == 0 || subsets[at].causes != causes {
			if at = findSubset(subsets, causes); at == len(subsets) || subsets[at].causes != causes {
				subsets = slices.Insert(subsets, at, subset{causes: causes})
			}
		}
		subsets[at].spans, subsets[at].size = subsets[at].spans+n, subsets[at].size+1
	}
	return subsets
}

func findSubset(subsets []subset, causes uint16) int {
	return sort.Search(len(subsets), func(i int) bool { return subsets[i].causes >= causes })
}

// stack sorts a factor's tuples into its subsets.
func (t *Table) stack(f *factor) {
	for tuple, n := range f.counts {
		p := &f.subsets[findSubset(f.subsets, t.causesOf(f, tuple))]
		if len(p.ends) > 0 {
			n += p.ends[len(p.ends)-1]
		}
		p.tuples, p.ends = append(p.tuples, int32(tuple)), append(p.ends, n)
	}
}

// each calls fn with each number of a class's spans that have a value of a column.
func (c *Class) each(fn func(column int, value, spans uint32)) {
	spans := c.spans()
	for _, f := range c.fixed {
		fn(f.column, f.value, spans)
	}
	for i := range c.factors {
		f := &c.factors[i]
		for tuple, n := range f.counts {
			for j, v := range f.tuple(tuple) {
				fn(f.columns[j], v, n)
			}
		}
	}
}

// Within returns the table of only some windows' spans, for counting. Its classes have their own numbers, so no span can be
// assigned from it. Its Causes are still those of all windows. A table that is not ByWindow is returned as it is.
func (t *Table) Within(keep func(window int64) bool) *Table {
	if !t.byWindow || !slices.ContainsFunc(t.classes, func(c Class) bool { return !keep(c.window) }) {
		return t
	}
	within := *t
	within.classes, within.order, within.others = nil, nil, nil
	for i, c := range t.classes {
		if keep(c.window) {
			within.classes, within.order = append(within.classes, c), append(within.order, t.order[i])
		} else {
			within.others = append(within.others, c)
		}
	}
	return &within
}

// Windows returns the table of each window's spans, as Within would, but not for a Comparison.
func (t *Table) Windows() map[int64]*Table {
	all := map[int64]*Table{}
	for i, c := range t.classes {
		own := all[c.window]
		if own == nil {
			own = new(*t)
			own.classes, own.order, all[c.window] = nil, nil, own
		}
		own.classes, own.order = append(own.classes, c), append(own.order, t.order[i])
	}
	return all
}

// Keys implements Reader.
func (t *Table) Keys() (keys []string) {
	for _, k := range t.keys {
		keys = append(keys, t.pairs[k.first].Key)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// Counts implements Reader.
func (t *Table) Counts(row int, key string) (counts []Count, exact bool) {
	return t.counts(t.classes[t.before(row, 0):t.before(row+1, 0)], key)
}

// ClassCounts is Counts for one class. It also returns the number of its spans.
func (t *Table) ClassCounts(class int, key string) (counts []Count, spans uint64, exact bool) {
	counts, exact = t.counts(t.classes[class:class+1], key)
	return counts, uint64(t.classes[class].spans()), exact
}

func (t *Table) counts(classes []Class, key string) (counts []Count, exact bool) {
	exact = !t.partial
	for _, k := range t.keys {
		if t.pairs[k.first].Key != key {
			continue
		}
		places := map[[2]uint32]int{}
		for _, c := range classes {
			c.each(func(column int, value, spans uint32) {
				for _, p := range t.columns[column].values[value] {
					if p < k.first || p >= k.end {
						continue
					}
					at, ok := places[[2]uint32{p, uint32(c.status)}]
					if !ok {
						at, counts = len(counts), append(counts, Count{Pair: t.pairs[p], Status: c.status})
						places[[2]uint32{p, uint32(c.status)}] = at
					}
					counts[at].Spans += uint64(spans)
					exact = exact && (!k.short || !isRemainder(t.pairs[p]))
				}
			})
		}
	}
	return counts, exact
}

// Tally implements Reader.
func (t *Table) Tally(fn func(row int, status span.Status, pair *span.Pair, resource bool, spans float64)) {
	for _, c := range t.classes {
		fn(c.row, c.status, nil, false, float64(c.spans()))
		c.each(func(column int, value, spans uint32) {
			for _, p := range t.columns[column].values[value] {
				fn(c.row, c.status, t.pairs[p], column == resourceColumn, float64(spans))
			}
		})
	}
}

// Pairs returns the table's keys and values, in order. The caller must not change the list.
func (t *Table) Pairs() []*span.Pair { return t.pairs }

// TallyPlaces is Tally by the places of Pairs. It calls begin for some spans, and then add with the values of those.
func (t *Table) TallyPlaces(begin func(row int, status span.Status, spans uint32), add func(pair, spans uint32)) {
	for i := range t.classes {
		c := &t.classes[i]
		begin(c.row, c.status, c.spans())
		c.each(func(column int, value, spans uint32) {
			for _, p := range t.columns[column].values[value] {
				add(p, spans)
			}
		})
	}
}

func (t *Table) keyOf(pair uint32) *tableKey {
	at, _ := slices.BinarySearchFunc(t.keys, pair+1, func(k tableKey, end uint32) int { return cmp.Compare(k.end, end) })
	return &t.keys[at]
}

// Causes implements Reader.
func (t *Table) Causes() (causes []Cause) {
	for _, c := range t.causes {
		if c.reported() {
			out := Cause{Pair: t.pairs[c.pairs[0]], Resource: t.keyOf(c.pairs[0]).column == resourceColumn,
				Octaves: float64(c.slowdown) / 16, Evidence: float64(min(c.evidence, math.MaxInt32))}
			for _, b := range c.durations {
				out.Durations = out.Durations.Add(grid.Index(b.from), uint64(b.n))
			}
			causes = append(causes, out)
		}
	}
	return causes
}

func (c *cause) reported() bool { return c.evidence > 0 && len(c.pairs) == 1 }
