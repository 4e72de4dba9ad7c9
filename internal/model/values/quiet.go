package values

import (
	"math"
	"slices"

	"tracefold/internal/span"
)

// Values are compared within each model, which tells little if that has a handful of spans. So such
// quiet models are also compared with one another: those with more of a value fail more, or are slower.

const (
	// quietSpans is the most spans that a quiet model has of a service.
	quietSpans = 100
	// leastQuietModels is how many it takes to judge slowness by them.
	leastQuietModels = 8
)

// outcome is an operation's spans with one status.
type outcome struct {
	op     uint64
	status span.Status
}

// quietCell is one outcome in one quiet model.
type quietCell struct {
	outcome
	model           int
	spans, weighted float64
	octaves, timed  float64 // the sum of the durations, and how many that has
}

// quietShare is the spans of a cell that have a value.
type quietShare struct {
	cell            *quietCell
	spans, weighted float64
}

// quietModels is the cells of all quiet models.
type quietModels struct {
	models int
	cells  map[outcome][]*quietCell
	ops    map[uint64]outcomes // weighted
}

// cell returns one of the latest model.
func (q *quietModels) cell(o outcome) *quietCell {
	if all := q.cells[o]; len(all) == 0 || all[len(all)-1].model != q.models {
		q.cells[o] = append(all, &quietCell{outcome: o, model: q.models})
	}
	return q.cells[o][len(q.cells[o])-1]
}

// addRow adds some spans of the latest model.
func (q *quietModels) addRow(row *span.Row, status span.Status, spans float64, only *Selection) {
	cell, op := q.cell(outcome{row.Op.Hash, status}), q.ops[row.Op.Hash]
	op[bit(status == span.StatusError)] += spans * row.Weight()
	cell.spans, cell.weighted, q.ops[row.Op.Hash] = cell.spans+spans, cell.weighted+spans*row.Weight(), op
	if only == nil {
		return
	}
	if h := only.Durations(row, status); len(h) > 0 {
		mean, _ := octavesOf(h)
		cell.octaves, cell.timed = cell.octaves+spans*mean, cell.timed+spans
	}
}

// addValue adds some spans of the latest model to a value's shares.
func (q *quietModels) addValue(shares []quietShare, row *span.Row, status span.Status, spans float64) []quietShare {
	cell := q.cell(outcome{row.Op.Hash, status})
	for i := len(shares) - 1; i >= 0 && shares[i].cell.model == q.models; i-- {
		if s := &shares[i]; s.cell == cell {
			s.spans, s.weighted = s.spans+spans, s.weighted+spans*row.Weight()
			return shares
		}
	}
	return append(shares, quietShare{cell, spans, spans * row.Weight()})
}

// failing returns the evidence that a value fails more than the other spans of its operations do in all quiet models.
// The failures of one model may have one cause, so they count as one, and the first such is only what drew attention.
func (q *quietModels) failing(shares []quietShare) float64 {
	var spans, errors, expected, squares, inModel float64
	var all outcomes // of its operations
	counted := map[uint64]bool{}
	for i, s := range shares {
		op := q.ops[s.cell.op]
		if !counted[s.cell.op] {
			all, counted[s.cell.op] = all.plus(op), true
		}
		if spans, expected = spans+s.weighted, expected+s.weighted*op[1]/(op[0]+op[1]); s.cell.status == span.StatusError {
			errors, inModel = errors+s.weighted, inModel+s.weighted
		}
		if i+1 == len(shares) || shares[i+1].cell.model != s.cell.model {
			squares, inModel = squares+inModel*inModel, 0
		}
	}
	own, byChance := outcomes{spans - errors, errors}, outcomes{spans - expected, expected}
	others, othersByChance := all.minus(own), all.minus(byChance)
	if errors*othersByChance[1] <= leastRatio*others[1]*expected {
		return 0
	}
	var nats float64 // the logarithm of the likelihood ratio
	for _, cell := range [][2]float64{{own[0], byChance[0]}, {own[1], byChance[1]}, {others[0], othersByChance[0]}, {others[1], othersByChance[1]}} {
		if min(cell[0], cell[1]) > 1e-9 {
			nats += cell[0] * math.Log(cell[0]/cell[1])
		}
	}
	together := squares / errors
	return nats / together * (1 - together/errors)
}

// slow regresses the cells' mean durations on their shares of a value. It returns by how many octaves
// the value is slower, and the evidence for that, which goes by the cells' ranks so that no one of them decides.
func (q *quietModels) slow(shares []quietShare) (slower, evidence float64) {
	var order []outcome
	own, models := map[*quietCell]float64{}, map[int]bool{}
	for _, s := range shares {
		if own[s.cell], models[s.cell.model] = s.spans, true; !slices.Contains(order, s.cell.outcome) {
			order = append(order, s.cell.outcome)
		}
	}
	if len(models) < leastQuietModels/2 {
		return 0, 0
	}
	var xx, xy, xr, rr float64
	for _, o := range order {
		cells := slices.DeleteFunc(slices.Clone(q.cells[o]), func(c *quietCell) bool { return c.timed == 0 })
		means := make([]float64, len(cells))
		var spans, with float64
		for i, c := range cells {
			means[i], spans, with, models[c.model] = c.octaves/c.timed, spans+c.spans, with+own[c], true
		}
		sorted := slices.Sorted(slices.Values(means))
		for i, c := range cells {
			below, _ := slices.BinarySearch(sorted, means[i])
			upTo, _ := slices.BinarySearch(sorted, means[i]+1e-9)
			x, rank := own[c]/c.spans-with/spans, float64(below+upTo)/float64(len(cells))-1
			xx, xy, xr, rr = xx+c.spans*x*x, xy+c.spans*x*means[i], xr+c.spans*x*rank, rr+c.spans*rank*rank
		}
	}
	const leastOctaves, mostExplained = 0.35, 0.9
	if len(models) < leastQuietModels || xx < 1e-6 || xr <= 0 || xy < leastOctaves*xx {
		return 0, 0
	}
	return xy / xx, -float64(len(models)-3) / 2 * math.Log(1-min(xr*xr/(xx*rr), mostExplained))
}
