package sums

import (
	"cmp"
	"encoding/binary"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// A block of details has what outlives the models besides their sums: each service's profiles, and its spans counted
// by attribute value. Those are too large to keep for every window, so such a block has only its period's totals.

// MaxValues is the most values of one attribute and service that a block keeps apart. The rarest of any more count as one.
const MaxValues = 1000

// ValueRole says what a row of the table Values counts.
type ValueRole byte

// The roles.
const (
	AllSpans    ValueRole = iota // with or without any attribute
	WithKey                      // with any value of the attribute
	WithValue                    // with one value
	WithUnknown                  // with values that were not kept; the text stands for those
)

func valueName(attribute string, role ValueRole, text string) string {
	var room [256]byte
	return string(append(append(codec.AppendBytes(room[:0], attribute), byte(role)), text...))
}

// otherValues returns the name of the row that takes an attribute's rare values.
func otherValues(attribute string) string {
	return valueName(attribute, WithUnknown, values.Text(span.NewOpaquePair(attribute, span.TypeString)))
}

// ValueOf decodes the name of a row of the table Values.
func ValueOf(name []byte) (attribute []byte, role ValueRole, text []byte) {
	in := codec.NewReader(name)
	return in.Bytes(), ValueRole(in.Byte()), in.Peek()
}

// valueWithout returns the name of a row of Values as it may be shown, when some keys have been dropped.
func valueWithout(name string, keys []string) string {
	attribute, role, text := ValueOf([]byte(name))
	blank := values.HideText(string(attribute), string(text), keys)
	switch {
	case blank == nil || role == AllSpans:
		return name
	case role == WithKey:
		return valueName(blank.Key, WithKey, "")
	}
	return valueName(blank.Key, WithUnknown, values.Text(blank))
}

// Details returns the profiles and the counts by value that a model has for some windows, given its sums of those.
func Details(m *model.Model, sums Source) (Source, error) {
	w := newWriter(sums.base)
	if err := cmp.Or(w.addProfiles(m, sums.Keep), w.addValues(m, sums)); err != nil {
		return Source{}, err
	}
	return w.finish().Source(everyWindow)
}

func (w *writer) addProfiles(m *model.Model, keep func(window time.Time) bool) error {
	services := map[string]bool{}
	err := m.ProfileTotals("", func(service string, window time.Time, _ *stacks.Series) {
		if keep(window) {
			services[service] = true
		}
	})
	for service := range services {
		sum := ProfileSum{}
		if err := sum.AddModel(m, service, keep); err != nil {
			return err
		}
		w.rowsOf(service)[Profiles] = sum.rows()
	}
	return err
}

// rows returns what AddRows reads.
func (sum ProfileSum) rows() (rows []byte) {
	for _, p := range sum.Finish() {
		rows = stacks.AppendSeries(binary.AppendVarint(binary.AppendVarint(rows, p.From.UnixMilli()), p.To.UnixMilli()), p.Series)
	}
	return rows
}

func (w *writer) addValues(m *model.Model, sums Source) error {
	brief, err := sums.load(Brief, 0, sums.Len())
	if err != nil {
		return err
	}
	blocks := make([]*[tables][]byte, sums.Len())
	for i := range blocks {
		if sums.Offset(Brief, i) < sums.Offset(Brief, i+1) {
			blocks[i] = w.rowsOf(sums.Service(i))
		}
	}
	w.packed[Values] = true
	workers := make([]valueCounts, background.Cores())
	return background.Each(sums.Len(), func(worker, i int) error {
		service, spans, wanted := sums.Service(i), map[time.Time]uint64{}, false
		err := sums.scan(brief, Brief, service, everyWindow, func(r *Row) {
			spans[r.Window] += r.Value(false).Count
			wanted = wanted || sums.Keep(r.Window)
		})
		if err != nil || !wanted {
			return err
		}
		counts := &workers[worker]
		counts.rows = counts.rows[:0]
		err = counts.addModel(m, service, spans, sums.Keep)
		blocks[i][Values] = blockOf(Values, counts.rows)
		return err
	})
}

// valueCounts is one service's rows of the table Values. Several may have one key, until they are compacted.
type valueCounts struct {
	rows  []byte
	pairs reuse.Slab[pairTally]
}

// addModel adds a service's values in the windows that are to be kept, given its spans in each of the model's windows.
func (all *valueCounts) addModel(m *model.Model, service string, spans map[time.Time]uint64, keep func(window time.Time) bool) error {
	s, err := m.Service(service)
	if s == nil {
		return err
	}
	rows, err := s.Rows()
	room := values.Rooms.Get()
	defer values.Rooms.Put(room)
	reader, failed := s.DecodeValues(room)
	if err = cmp.Or(err, failed); err != nil {
		return err
	}
	if table, ok := reader.(*values.Table); ok && table.ByWindow() {
		all.add(table.Within(func(window int64) bool { return keep(m.Start(window)) }), rows, true)
		return nil
	}
	// A model from before version 5 does not keep values by window. It counts whole, in its busiest one.
	windows := slices.SortedFunc(maps.Keys(spans), time.Time.Compare)
	exact := !slices.ContainsFunc(windows, func(w time.Time) bool { return !keep(w) })
	if keep(slices.MaxFunc(windows, func(a, b time.Time) int { return cmp.Compare(spans[a], spans[b]) })) {
		all.add(reader, rows, exact)
	} else {
		all.count(Key{Name: valueName("", AllSpans, "")}, 0, false)
	}
	return nil
}

func (all *valueCounts) count(k Key, spans uint64, exact bool) {
	all.rows = appendRow(all.rows, 0, k, &Value{Count: spans, MayBeLow: !exact})
}

// outcome is the Status of a row of Values, which tells only failures from the rest.
func outcome(status span.Status) span.Status {
	if status == span.StatusError {
		return status
	}
	return span.StatusUnset
}

// valueTally adds up one model's values of a service. A model has millions of counts, so each costs one look-up, and names are made only at the end.
type valueTally struct {
	keys   []Key        // without their names; counts are by the index here
	pairs  []*pairTally // in order of first use, or in that of a values.Table
	byPair map[*span.Pair]*pairTally
	byKey  map[string]*attributeTally
	spans  []uint64
	memory *reuse.Slab[pairTally]

	// The spans at hand have one row and status.
	key     int
	inGroup uint64
	seen    []*attributeTally
}

type pairTally struct {
	pair      *span.Pair
	attribute *attributeTally
	spans     []uint64
	row       int  // one that has the pair
	listed    bool // see readTable
}

type attributeTally struct {
	spans   []uint64
	inGroup uint64
	inexact bool
}

func addAt(counts *[]uint64, i int, n uint64) {
	if i >= len(*counts) {
		*counts = reuse.Extend(*counts, i+1)
	}
	(*counts)[i] += n
}

// begin starts on some spans of a row, whose values follow.
func (t *valueTally) begin(row *span.Row, status span.Status, spans uint64) {
	t.end()
	k := Key{Kind: row.Op.Kind, Status: outcome(status), Dimensions: dimensionsOf(row, span.DimSampling)}
	if t.key = slices.Index(t.keys, k); t.key < 0 {
		t.key, t.keys = len(t.keys), append(t.keys, k)
	}
	addAt(&t.spans, t.key, spans)
	t.inGroup = spans
}

func (t *valueTally) end() {
	for _, a := range t.seen { // a span may have several values
		addAt(&a.spans, t.key, min(a.inGroup, t.inGroup))
		a.inGroup = 0
	}
	t.seen = t.seen[:0]
}

// of returns the tally of a pair that a row has.
func (t *valueTally) of(row int, pair *span.Pair) *pairTally {
	p := t.byPair[pair]
	if p == nil {
		if t.byKey[pair.Key] == nil {
			t.byKey[pair.Key] = new(attributeTally)
		}
		p = &t.memory.Take(1)[0]
		*p = pairTally{pair: pair, attribute: t.byKey[pair.Key], spans: p.spans[:0], row: row}
		t.byPair[pair], t.pairs = p, append(t.pairs, p)
	}
	return p
}

func (t *valueTally) add(p *pairTally, spans uint64) {
	if p.attribute.inGroup == 0 {
		t.seen = append(t.seen, p.attribute)
	}
	addAt(&p.spans, t.key, spans)
	p.attribute.inGroup += spans
}

func (t *valueTally) readTable(table *values.Table, rows []*span.Row) {
	row, pairs := 0, table.Pairs()
	byPlace := make([]*pairTally, len(pairs))
	table.TallyPlaces(func(at int, status span.Status, spans uint32) {
		if row = at; row < len(rows) {
			t.begin(rows[row], status, uint64(spans))
		}
	}, func(place, spans uint32) {
		if row >= len(rows) {
			return
		}
		if byPlace[place] == nil {
			byPlace[place] = t.of(row, pairs[place])
		}
		t.add(byPlace[place], uint64(spans))
	})
	// Like values then follow each other, which makes their rows quicker to compress and to sort.
	t.pairs = t.pairs[:0]
	for _, p := range byPlace {
		if p != nil && !p.listed {
			p.listed, t.pairs = true, append(t.pairs, p)
		}
	}
}

// read goes through a service's values. Only a values.Table tallies whole numbers, so an older reader is asked for each row and key.
func (t *valueTally) read(reader values.Reader, rows []*span.Row) {
	defer t.end()
	if table, ok := reader.(*values.Table); ok {
		t.readTable(table, rows)
		return
	}
	totals := make([][span.StatusError + 1]uint64, len(rows))
	reader.Tally(func(row int, status span.Status, pair *span.Pair, _ bool, spans float64) {
		if row < len(rows) && pair == nil {
			totals[row][outcome(status)] += uint64(spans)
		}
	})
	attributes := reader.Keys()
	for row := range totals {
		for status, spans := range totals[row] {
			if spans > 0 {
				t.begin(rows[row], span.Status(status), spans)
				t.readRow(reader, row, span.Status(status), attributes)
			}
		}
	}
}

func (t *valueTally) readRow(reader values.Reader, row int, status span.Status, attributes []string) {
	for _, attribute := range attributes {
		counts, exact := reader.Counts(row, attribute)
		for _, c := range counts {
			if outcome(c.Status) == status {
				p := t.of(row, c.Pair)
				t.add(p, c.Spans)
				p.attribute.inexact = p.attribute.inexact || !exact
			}
		}
	}
}

func (all *valueCounts) add(reader values.Reader, rows []*span.Row, exact bool) {
	all.pairs.Reset()
	t := &valueTally{memory: &all.pairs, byPair: map[*span.Pair]*pairTally{}, byKey: map[string]*attributeTally{}}
	t.read(reader, rows)
	count := func(name string, spans []uint64, sure bool) {
		for i, n := range spans {
			if k := t.keys[i]; n > 0 {
				k.Name = name
				all.count(k, n, exact && sure)
			}
		}
	}
	_, whole := reader.Counts(0, "")
	count(valueName("", AllSpans, ""), t.spans, whole)
	for _, p := range t.pairs {
		pair := values.Blanked(p.pair)
		role, sure := WithValue, true
		if pair.Opaque { // it may stand for spans of the values that are listed
			_, sure = reader.Counts(p.row, pair.Key)
			role = WithUnknown
		}
		count(valueName(pair.Key, role, values.Text(pair)), p.spans, sure)
	}
	for attribute, a := range t.byKey {
		count(valueName(attribute, WithKey, ""), a.spans, !a.inexact)
	}
}

// CompactDetails is Compact for a block of details. Each source is such a block, or comes from Details.
func CompactDetails(sources []Source, start time.Time, body io.Writer) (index []byte, _ error) {
	return newCompaction(sources, start, math.MaxInt64, body).ofDetails()
}

func (c *compaction) ofDetails() (index []byte, _ error) {
	c.nodes = math.MaxInt // it has no peers, and profiles have no catch
	c.listServices()
	return c.write([tables]sectionMaker{Profiles: c.mergeProfiles, Values: c.addUpValues})
}

func (c *compaction) mergeProfiles(t Table, service string) ([]byte, error) {
	sum := ProfileSum{}
	for i, s := range c.sources {
		rows, err := s.Unpack(t, s.section(c.batch[i], t, service))
		if err = cmp.Or(err, sum.AddRows(service, rows, nil)); err != nil {
			return nil, err
		}
	}
	if len(sum) == 0 {
		return nil, nil
	}
	return compressed(sum.rows()), nil
}

func (c *compaction) addUpValues(t Table, service string) ([]byte, error) {
	if err := c.gather(t, service); err != nil {
		return nil, err
	}
	foldRareValues(&c.tally)
	return c.tally.encode(&c.coder)
}

// foldRareValues leaves each attribute MaxValues. Without that, ids would make a day's block as large as all its models.
func foldRareValues(t *tally) {
	if len(t.keys) <= MaxValues {
		return
	}
	byAttribute := map[string][]*tallied{}
	for i := range t.keys {
		name := t.keys[i].Name
		if from, to := bytesAt(name, 0); to < len(name) && (ValueRole(name[to]) == WithValue || ValueRole(name[to]) == WithUnknown) {
			byAttribute[name[from:to]] = append(byAttribute[name[from:to]], &t.keys[i])
		}
	}
	folded := map[Key]uint64{}
	for attribute, rows := range byAttribute {
		rare, others := rareNames(rows), otherValues(attribute)
		for _, row := range rows {
			if k := row.Key; rare[k.Name] {
				k.Name = others
				folded[k], row.steps = folded[k]+row.at(0).count, row.steps[:0]
			}
		}
	}
	for k, spans := range folded {
		t.of(k).at(0).add(&Value{Count: spans, MayBeLow: true}, 1)
	}
}

// rareNames returns the names of an attribute's rows that are not among the MaxValues with the most spans.
func rareNames(rows []*tallied) map[string]bool {
	if len(rows) <= MaxValues {
		return nil
	}
	spans, rare := map[string]uint64{}, map[string]bool{}
	for _, row := range rows {
		spans[row.Name] += row.at(0).count
	}
	names := slices.SortedFunc(maps.Keys(spans), func(a, b string) int { return cmp.Or(cmp.Compare(spans[b], spans[a]), cmp.Compare(a, b)) })
	for _, name := range names[min(MaxValues, len(names)):] {
		rare[name] = true
	}
	return rare
}
