package attrs

import (
	"math"
	"slices"
)

// A span with a stake in a cause has it with odds 2^((cell's odds + class's tilt)/oddsSteps).
// Without the tilt, a slow cause would go to ordinary spans of slow operations.
const (
	oddsSteps = 4
	tiltSteps = 2 // a tilt is a multiple of this many steps
	maxOdds   = 24 * oddsSteps
	maxTilt   = 12 * oddsSteps / tiltSteps
)

func fromSteps(steps int) float32 { return float32(math.Exp2(float64(steps) / oddsSteps)) }

func toSteps(odds float32, unit, limit int) int {
	return int(math.Round(min(max(math.Log2(float64(odds))*oddsSteps/float64(unit), -float64(limit)), float64(limit))))
}

// weight is the spans of a class in the cell of one quota.
type weight struct {
	quota uint16
	n     float32
}

// countCause returns the spans in each cell that have one of some of the sum's values.
func (b *builder) countCause(has []bool) (n [numCells]int64) {
	for _, t := range b.byCell {
		if has[t.column] {
			n[t.row] += int64(t.n)
		}
	}
	for id, bundle := range b.bundles {
		if slices.ContainsFunc(b.list(bundle.steady), func(v uint32) bool { return has[v] }) {
			b.cellsOfBundle[id].addTo(&n, 1)
		}
	}
	return n
}

func (g grid) addTo(cells *[numCells]int64, sign int64) {
	for _, t := range g {
		cells[t.column] += sign * int64(t.n)
	}
}

// setQuotas counts the causes of key k by cell, once its piles are final.
func (b *builder) setQuotas(k int, untrimmed *Table) {
	key := &b.t.keys[k]
	if len(key.causes) == 0 {
		return
	}
	causeOf, untrimmedCauseOf := b.t.causeOf(k), untrimmed.causeOf(k)
	for i := range key.causes {
		has := make([]bool, len(b.values))
		for v, cause := range untrimmedCauseOf {
			has[b.sources[k][v]] = int(cause) == i
		}
		n, of := b.countCause(has), [numCells]int64{}
		var shared [2][2]uint32
		for status, p := range key.shared {
			shared[status][0], shared[status][1] = p.share(causeOf, i)
		}
		var holders []holder
		for c, class := range b.t.classes {
			with, without := key.own(c).share(causeOf, i)
			if with+without == 0 {
				with, without = shared[class.status][0], shared[class.status][1]
			}
			if cells := b.cellsOf[c]; without == 0 {
				cells.addTo(&n, -1)
			} else if with > 0 {
				cells.addTo(&of, 1)
				had, _ := untrimmed.keys[k].own(c).share(untrimmedCauseOf, i)
				holders = append(holders, holder{class: c, want: smoothed(had, class.count, with, with+without), tilt: 1})
			}
		}
		cause := &key.causes[i]
		for cell := range n {
			if n[cell] > 0 && of[cell] >= n[cell] && of[cell] <= int64(b.spans) {
				cause.quotas = append(cause.quotas, quota{cell: uint16(cell), n: uint32(n[cell]), of: uint32(of[cell])})
			}
		}
		b.setOdds(cause, holders)
	}
}

// strong reports whether a cause is slow, so that its spans' durations matter more than their traces' values.
func (c *cause) strong() bool { return c.evidence >= 3 }

// holder is a class with a stake in a cause.
type holder struct {
	class      int
	want, tilt float32 // how many of its spans should have the cause, and the factor on their odds
	cells      []weight
}

// smoothed draws a class's count of a cause toward its pile's share, so that it is never 0.
func smoothed(had, spans, pileHad, pileSpans uint32) float32 {
	const prior = 0.1
	return float32(spans) * (float32(had) + prior) / (float32(spans) + prior*float32(pileSpans)/float32(pileHad))
}

// setOdds finds odds and tilts that give each cell and each class its share of
// a cause, by scaling each in turn (iterative proportional fitting).
func (b *builder) setOdds(c *cause, holders []holder) {
	var quotaOf [numCells]uint16 // plus one
	var quotas, wanted [2]float32
	odds := make([]float32, len(c.quotas))
	for i, q := range c.quotas {
		quotaOf[q.cell], odds[i] = uint16(i+1), q.evenOdds()
		quotas[q.cell&failedBit] += float32(q.n)
	}
	weights := b.weights[:0]
	for i := range holders {
		h, from := &holders[i], len(weights)
		for _, t := range b.cellsOf[h.class] {
			if at := quotaOf[t.column]; at > 0 {
				weights = append(weights, weight{at - 1, float32(t.n)})
			}
		}
		h.cells = weights[from:]
		wanted[b.t.classes[h.class].status] += h.want
	}
	b.weights = weights
	holders = slices.DeleteFunc(holders, func(h holder) bool { return len(h.cells) == 0 })
	c.tilts = make([]int8, len(b.t.classes))
	got := make([]float32, len(odds))
	rounds := 6
	if c.strong() {
		rounds = 48
	}
	for round := 1; round <= rounds+2; round++ {
		clear(got)
		settled := true
		for i := range holders {
			h, status := &holders[i], b.t.classes[holders[i].class].status
			if round <= rounds {
				step := h.want * quotas[status] / wanted[status] / h.spread(odds, nil)
				settled = settled && (h.want*max(step-1, 1-step) < 0.25 || step > 0.95 && step < 1.05)
				h.tilt *= step * float32(math.Sqrt(float64(min(max(step, 0.5), 2)))) // overshooting speeds it up
				h.tilt = min(max(h.tilt, 1.0/4096), 4096)
			}
			if round == rounds {
				c.tilts[h.class] = int8(toSteps(h.tilt, tiltSteps, maxTilt))
				h.tilt = fromSteps(tiltSteps * int(c.tilts[h.class]))
			}
			h.spread(odds, got)
		}
		if settled {
			rounds = min(rounds, round+1)
		}
		for i, q := range c.quotas {
			odds[i] *= q.evenOdds() * (max(float32(q.of)-got[i], 0) + 0.25) / (got[i] + 1e-9)
			odds[i] = min(max(odds[i], 1.0/(1<<24)), 1<<24)
		}
	}
	for i := range c.quotas {
		c.quotas[i].odds = int8(toSteps(odds[i], 1, maxOdds))
	}
}

// evenOdds is a quota's odds if no class had a tilt.
func (q *quota) evenOdds() float32 { return float32(q.n) / (float32(q.of-q.n) + 0.25) }

// spread returns how many of the holder's spans would have the cause, and adds them to byQuota unless that is nil.
func (h *holder) spread(odds, byQuota []float32) float32 {
	sum := float32(1e-9)
	for _, t := range h.cells {
		o := odds[t.quota] * h.tilt
		n := t.n * o / (1 + o)
		sum += n
		if byQuota != nil {
			byQuota[t.quota] += n
		}
	}
	return sum
}
