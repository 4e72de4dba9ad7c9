package attrs

import (
	"bytes"
	"slices"
)

// Rungs is the number of rungs. Rung 0 is the default, and the last keeps no attributes.
const Rungs = 5

// FirstFlagged is the first rung that gives up something that a gate depends on.
const FirstFlagged = 2

// Report is what a service's table gave up.
type Report struct {
	GaveUp          []string // flag the service if this is not empty, at any rung
	Values, Trimmed uint64   // attribute values counted, and those that became placeholders
}

// Merger merges and encodes the services of one key range. The zero value is empty.
type Merger struct {
	tables []*Table // at rung 0
	prices [][Rungs]int
	// What Encode returns if all are at rung 0, once Prices has made it.
	words  []string
	blocks [][]byte
}

// mergedRows is how many rows a Merger gathers before it counts them.
const mergedRows = 32 << 10

// Add merges every shard's partial of the next service. index maps a Node.Op
// to the number by which the model knows that operation within the service,
// many to one if names were folded since, or to -1. It needs nothing of parts afterwards.
func (m *Merger) Add(parts [][]byte, index func(op uint64) int) error {
	w := newWorkspace()
	defer w.release()
	parts = slices.DeleteFunc(slices.Clone(parts), func(part []byte) bool { return len(part) == 0 })
	slices.SortFunc(parts, bytes.Compare) // so that their order changes nothing
	for _, part := range parts {
		if len(w.rows) > mergedRows {
			w.countMost()
		}
		if err := w.addPartial(part); err != nil {
			return err
		}
	}
	w.prune(gatedValues)
	w.count(w.rows)
	m.tables = append(m.tables, build(&w.sum, &w.scratch, index))
	return nil
}

// Prices returns each service's bytes at each rung, with its share of the words, in the order of Add.
//
// Coarser rungs are seldom used, so only the large tables and a few small ones are
// priced at those. The other small ones are taken to shrink as those few do.
func (m *Merger) Prices() [][Rungs]int {
	const large, every = 8 << 10, 16
	if len(m.prices) == len(m.tables) {
		return m.prices
	}
	e := newEncoder(m.tables)
	m.words, m.blocks, m.prices = e.words, nil, make([][Rungs]int, len(m.tables))
	var priced [Rungs]int // the sums of the small tables that were priced
	small := 0
	for i, t := range m.tables {
		block, bytes := e.encode(t)
		m.blocks = append(m.blocks, block)
		m.prices[i][0] = bytes
		sampled := bytes < large && (small%every == 0 || bytes > 2*priced[0])
		for rung := 1; rung < Rungs; rung++ {
			if sampled || bytes >= large {
				_, m.prices[i][rung] = e.encode(t.atRung(rung))
			} else {
				m.prices[i][rung] = bytes * priced[rung] / max(priced[0], 1)
			}
		}
		for rung := 0; rung < Rungs && sampled; rung++ {
			priced[rung] += m.prices[i][rung]
		}
		small += bit(bytes < large)
	}
	return m.prices
}

func (t *Table) report() Report {
	r := Report{GaveUp: t.lost.names()}
	add := func(d *domain, counts []uint32) {
		for _, n := range counts[1:] {
			r.Values += uint64(n)
		}
		if other := d.other(); other != absent {
			r.Trimmed += uint64(counts[other])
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
	return r
}

// Encode returns each service's block and report at its rung, and the sorted keys
// and values that the blocks refer to. A block may be empty.
func (m *Merger) Encode(rungs []int) (words []string, blocks [][]byte, reports []Report) {
	tables := make([]*Table, len(m.tables))
	for i, t := range m.tables {
		tables[i] = t.atRung(rungs[i])
		r := tables[i].report()
		if rungs[i] == Rungs-1 {
			r.Values = t.report().Values
			r.Trimmed = r.Values
		}
		reports = append(reports, r)
	}
	if len(m.blocks) == len(rungs) && slices.Equal(tables, m.tables) {
		return m.words, m.blocks, reports
	}
	e := newEncoder(tables)
	for _, t := range tables {
		block, _ := e.encode(t)
		blocks = append(blocks, block)
	}
	return e.words, blocks, reports
}

// WordShares returns how much of each service's price at rung 0 is for words, which the link sends only when they are new.
func (m *Merger) WordShares() (shares []float64) {
	for i, prices := range m.Prices() {
		shares = append(shares, 1-float64(len(m.blocks[i]))/float64(max(prices[0], 1)))
	}
	return shares
}
