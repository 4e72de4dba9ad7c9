package search

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
)

// Tally adds up the rows of a region's nodes, and counts each span once. It has pace run its work in short pieces.
//
// The sample is the requests that every node has come to, which are a share p of all. A request that was sent again has the same Lot,
// so its copies are in the sample together or not at all. But a span may also be sent again in another request, and then has two chances.
// So a span that is seen under n lots stands for 1 - (1 - 1/p)^n. That is 1/p for one lot, and on average it is 1 however many requests hold the span.
// The spans of a request are sampled together, so the variance is summed over requests, as Horvitz and Thompson do.
func Tally(c *Count, nodes []Rows, pace func(work func()) error) (Counts, error) {
	t := tally{count: c, nodes: nodes, below: AllLots, cells: map[cellKey]*Cell{}, numbers: map[string]int{}}
	for _, n := range nodes {
		t.below, t.Wide, t.TooMany = min(t.below, n.Below), append(t.Wide, n.Wide...), t.TooMany || n.TooMany
		t.lots = append(t.lots, make([]uint8, n.Len()))
		t.groups = append(t.groups, slices.Repeat([]int{unnumbered}, len(n.Groups)))
	}
	slices.Sort(t.Wide)
	t.Wide, t.Share = slices.Compact(t.Wide), float64(t.below)/AllLots
	var err error
	for part := 0; part < 1<<partBits && err == nil && !t.TooMany; part++ {
		err = pace(func() { t.findCopies(uint64(part)) })
	}
	for runs := t.runs(); len(runs) > 0 && err == nil && !t.TooMany; {
		err = pace(func() { runs = t.addSome(runs) })
	}
	if t.TooMany {
		return Counts{TooMany: true}, nil
	} else if t.damaged {
		err = errors.New("a node's rows are damaged")
	}
	for _, cell := range t.cells {
		t.Cells = append(t.Cells, *cell)
	}
	slices.SortFunc(t.Cells, func(a, b Cell) int { return cmp.Or(a.Group-b.Group, a.Step-b.Step, int(a.Bucket)-int(b.Bucket)) })
	return t.Counts, err
}

const (
	// Copies are looked for among the rows whose identities start with the same so many bits. That bounds a piece of work and its memory.
	partBits = 4
	// rowsAtOnce make a piece of the work of adding up.
	rowsAtOnce = 1 << 17

	unnumbered, leftOut = -1, -2
)

type tally struct {
	Counts
	count *Count
	nodes []Rows
	below uint64

	lots    [][]uint8 // for each node's rows, under how many lots the span was seen; 0 in all but one of its rows
	groups  [][]int   // the number of each node's groups
	numbers map[string]int
	cells   map[cellKey]*Cell
	buckets int
	copies  []spanCopy
	damaged bool
}

type cellKey struct{ group, step, bucket int32 }

type spanCopy struct {
	identity uint64
	lot      Lot
	node     int32
	row      int32
}

func (t *tally) row(node, i int) row { return t.nodes[node].Bytes[i*rowBytes:][:rowBytes] }

// findCopies sets t.lots for one part of the rows.
func (t *tally) findCopies(part uint64) {
	t.copies = t.copies[:0]
	for node := range t.nodes {
		for i := range t.lots[node] {
			if r := t.row(node, i); r.identity()>>(64-partBits) == part && uint64(r.lot()) < t.below {
				t.copies = append(t.copies, spanCopy{r.identity(), r.lot(), int32(node), int32(i)})
			}
		}
	}
	slices.SortFunc(t.copies, func(a, b spanCopy) int {
		if a.identity != b.identity {
			return cmp.Compare(a.identity, b.identity)
		}
		return cmp.Compare(a.lot, b.lot)
	})
	var lots *uint8
	for i, c := range t.copies {
		if i == 0 || c.identity != t.copies[i-1].identity {
			lots = &t.lots[c.node][c.row]
			*lots = 1
		} else if c.lot != t.copies[i-1].lot && *lots < math.MaxUint8 {
			*lots++
		}
	}
}

// run is some rows of one node that have the same lot.
type run struct {
	lot            Lot
	node, from, to int
}

// runs returns those of the sample, in the order of their lots.
func (t *tally) runs() (all []run) {
	for node := range t.nodes {
		for i := range t.lots[node] {
			if lot, last := t.row(node, i).lot(), len(all)-1; last >= 0 && all[last].lot == lot && all[last].node == node && all[last].to == i {
				all[last].to++
			} else if uint64(lot) < t.below {
				all = append(all, run{lot, node, i, i + 1})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b run) int { return cmp.Compare(a.lot, b.lot) })
	return all
}

// addSome adds up the rows of the first few lots, and returns the other runs.
func (t *tally) addSome(runs []run) []run {
	type term struct {
		*Cell
		lots uint8
	}
	ofLot := map[term]float64{}
	for rows := 0; len(runs) > 0 && (rows < rowsAtOnce || len(ofLot) > 0) && !t.TooMany; {
		r := runs[0]
		for i := r.from; i < r.to && !t.TooMany; i++ {
			if lots := t.lots[r.node][i]; lots > 0 {
				if cell, weight := t.add(r.node, t.row(r.node, i), lots); cell != nil && t.Share < 1 {
					ofLot[term{cell, lots}] += weight
				}
			}
		}
		if rows, runs = rows+r.to-r.from, runs[1:]; len(runs) == 0 || runs[0].lot != r.lot {
			for term, spans := range ofLot {
				term.Variance += spans * spans * (1 - math.Pow(t.Share, float64(term.lots)))
			}
			clear(ofLot)
		}
	}
	return runs
}

// maxLots keeps the weight of a span finite. Its variance by then says that nothing is known.
const maxLots = 8

// add counts a span. It returns its cell, if it has one, and how many spans it stands for.
func (t *tally) add(node int, r row, lots uint8) (*Cell, float64) {
	key := cellKey{group: int32(t.groupOf(node, int(r.group()))), step: int32(r.step())}
	if key.group == leftOut {
		return nil, 0
	} else if t.count.Durations == ByPower {
		key.bucket = int32(r.bucket())
	}
	cell, weight := t.cells[key], 1/t.Share
	if cell == nil {
		cell = &Cell{Group: int(key.group), Step: int(key.step), Bucket: uint16(key.bucket)}
		if t.cells[key] = cell; t.count.Durations == InHistogram {
			cell.Durations = map[uint16]float64{}
		}
	}
	if lots > 1 {
		weight = 1 - math.Pow(1-weight, float64(min(lots, maxLots)))
	}
	if cell.Seen, cell.Spans = cell.Seen+1, cell.Spans+weight; cell.Durations != nil {
		before := len(cell.Durations)
		cell.Durations[r.bucket()] += weight
		t.buckets += len(cell.Durations) - before
	}
	t.TooMany = len(t.cells)+t.buckets > MaxCells || len(t.Groups) > MaxGroups && t.count.Compare == nil
	return cell, weight
}

func (t *tally) isWide(attribute string) bool {
	_, found := slices.BinarySearch(t.Wide, attribute)
	return found
}

// groupOf returns the region's number for one of a node's groups.
func (t *tally) groupOf(node, group int) int {
	if group >= len(t.groups[node]) {
		t.damaged = true
		return leftOut
	}
	number := &t.groups[node][group]
	if *number != unnumbered {
		return *number
	}
	key, labels := t.nodes[node].Groups[group], []Label{}
	for label := range strings.SplitAfterSeq(key, labelEnd) {
		if label != "" {
			labels = append(labels, Label(strings.TrimSuffix(label, labelEnd)))
		}
	}
	if known, ok := t.numbers[key]; ok {
		*number = known
	} else if len(labels) > 1 && t.isWide(labels[1].Text()) {
		*number = leftOut
	} else {
		*number, t.numbers[key], t.Groups = len(t.Groups), len(t.Groups), append(t.Groups, labels)
	}
	return *number
}
