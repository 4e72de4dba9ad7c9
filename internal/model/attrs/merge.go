package attrs

import (
	"maps"
	"slices"
	"sync"

	"tracefold/internal/entropy"
	"tracefold/internal/model/text"
)

// Rungs is the number of rungs. Rung 0 is the default, and the last keeps no attributes.
const Rungs = 5

// FirstFlagged is the first rung that gives up something that a gate depends on.
const FirstFlagged = 2

// Report is what a service's table is like at one rung.
type Report struct {
	Bytes           int      // an estimate, with its share of the words
	GaveUp          []string // flag the service if this is not empty, at any rung
	Values, Trimmed uint64   // attribute values counted, and those that became placeholders
}

// Merger merges and encodes the services of one key range. The zero value is empty.
type Merger struct {
	tables  []*Table // at rung 0
	losses  []loss
	reports [][Rungs]Report
	// What Encode returns if all are at rung 0, once Reports has made it.
	words  []string
	blocks [][]byte
}

// workspace is what Add needs only while it runs.
type workspace struct {
	sum     sum
	scratch scratch
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// Add merges every shard's partial of the next service. index maps a Node.Op
// to the number by which the model knows that operation within the service,
// many to one if names were folded since, or to -1. It needs nothing of parts afterwards.
func (m *Merger) Add(parts [][]byte, index func(op uint64) int) error {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	w.sum.reset()
	if err := w.sum.add(parts, index); err != nil {
		return err
	}
	t, lost := build(&w.sum, &w.scratch)
	m.tables, m.losses = append(m.tables, t), append(m.losses, lost)
	return nil
}

func (t *Table) eachWord(fn func(word string)) {
	each := func(d *domain) {
		for _, word := range d.words[min(1, len(d.words)):] {
			fn(word)
		}
	}
	for m := range t.members {
		each(&t.members[m])
	}
	for k := range t.keys {
		each(&t.keys[k].domain)
	}
}

// dictionary returns the sorted words of tables, and the place of each.
func dictionary(tables []*Table) ([]string, map[string]int) {
	places := map[string]int{}
	for _, t := range tables {
		t.eachWord(func(word string) { places[word] = 0 })
	}
	words := slices.Sorted(maps.Keys(places))
	for i, word := range words {
		places[word] = i
	}
	return words, places
}

// Reports returns each service's report at each rung, in the order of Add.
func (m *Merger) Reports() [][Rungs]Report {
	if len(m.reports) == len(m.tables) {
		return m.reports
	}
	words, places := dictionary(m.tables)
	prices := m.prices(words, places)
	m.words, m.blocks = words, nil
	reports := make([][Rungs]Report, len(m.tables))
	e := encoder{w: entropy.NewWriter(), places: places}
	var block []byte
	for i, full := range m.tables {
		values, _ := full.census()
		for rung := range Rungs {
			t, lost := full.atRung(rung, m.losses[i])
			var price float64
			t.eachWord(func(word string) {
				if at, ok := places[word]; ok {
					price += prices[at]
				} else { // a remainder that only this rung has
					price += 4
				}
			})
			_, named := t.census()
			// An unflagged rung that trims next to nothing more costs what the one before does.
			if rung == 0 || rung >= FirstFlagged || 200*(values-named-reports[i][rung-1].Trimmed) > values {
				block = e.encode(nil, t)
			}
			if rung == 0 {
				m.blocks = append(m.blocks, block)
			}
			reports[i][rung] = Report{len(block) + int(price), lost.names(), values, values - named}
		}
	}
	m.reports = reports
	return reports
}

// prices returns the bytes that each table which uses a word pays for it.
func (m *Merger) prices(words []string, places map[string]int) []float64 {
	users := make([]float64, len(words))
	for _, t := range m.tables {
		t.eachWord(func(word string) { users[places[word]]++ })
	}
	prices := make([]float64, len(words))
	var plain float64
	for i, word := range words {
		prices[i] = float64(2 + len(word))
		if i > 0 {
			prices[i] -= float64(text.Shared(words[i-1], word))
		}
		plain += prices[i]
	}
	scale := float64(len(text.Append(nil, words))) / plain
	for i := range prices {
		prices[i] *= scale / users[i]
	}
	return prices
}

// census counts the values on all spans, and those that are not remainders.
func (t *Table) census() (values, named uint64) {
	add := func(d *domain, counts []uint32) {
		other := int(d.other())
		for v := 1; v < len(counts); v++ {
			if values += uint64(counts[v]); v != other {
				named += uint64(counts[v])
			}
		}
	}
	for k := range t.keys {
		counts := t.keys[k].counts()
		if k != resourceKey {
			add(&t.keys[k].domain, counts)
			continue
		}
		for m := range t.members {
			add(&t.members[m], t.memberCounts(m, len(t.members[m].words), counts))
		}
	}
	return values, named
}

// Encode returns each service's block at its rung, and the sorted keys and
// values that the blocks refer to. A block may be empty.
func (m *Merger) Encode(rungs []int) (words []string, blocks [][]byte) {
	if len(m.blocks) == len(rungs) && !slices.ContainsFunc(rungs, func(rung int) bool { return rung > 0 }) {
		return m.words, m.blocks
	}
	tables := make([]*Table, len(m.tables))
	for i, t := range m.tables {
		tables[i], _ = t.atRung(rungs[i], loss{})
	}
	words, places := dictionary(tables)
	e := encoder{w: entropy.NewWriter(), places: places}
	for _, t := range tables {
		blocks = append(blocks, e.encode(nil, t))
	}
	return words, blocks
}
