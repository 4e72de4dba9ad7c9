package attrs

import "tracefold/internal/base/reuse"

// The scores of a span, which a cause has higher than others like it. Each is
// summed twice: over all spans, and over server spans, which a fault in the
// service's own work does not dilute.
const (
	octaves = iota // the logarithm of its duration
	inTail         // 1 if it is among its service's slowest 5%
	failed
	kinds
	numScores = 2 * kinds
)

type scores [numScores]float64

// cellSum is some spans' number and scores.
type cellSum struct {
	n       float64
	scores  scores
	squares float64 // of octaves
}

// cellScores returns the sum of one span in a cell.
func (b *builder) cellScores(cell uint32) cellSum {
	one := cellSum{n: 1}
	one.scores[octaves] = float64(cell>>cellBits) / (1 << cellScale)
	one.scores[inTail], one.scores[failed] = float64(bit(cell>>cellBits >= b.tail)), float64(cell&failedBit)
	one.squares = one.scores[octaves] * one.scores[octaves]
	if cell&serverBit != 0 {
		copy(one.scores[kinds:], one.scores[:kinds])
	}
	return one
}

func (s *cellSum) add(one *cellSum, n float64) {
	s.n += n * one.n
	s.squares += n * one.squares
	for i := range s.scores {
		s.scores[i] += n * one.scores[i]
	}
}

// sumCells returns the sum of each class, and sets that of each value.
func (b *builder) sumCells() []cellSum {
	classes, bundles := make([]cellSum, len(b.t.classes)), make([]cellSum, len(b.bundles))
	for _, t := range b.bundleCells {
		one := b.cellScores(t.column)
		bundles[t.row].add(&one, float64(t.n))
	}
	b.valueSums = reuse.Zeroed(b.valueSums, len(b.values))
	for id := range bundles {
		classes[b.classOf[id]].add(&bundles[id], 1)
		for _, v := range b.list(b.bundles[id].steady) {
			b.valueSums[v].add(&bundles[id], 1)
		}
	}
	var one cellSum
	for i, t := range b.byCell {
		if i == 0 || t.row != b.byCell[i-1].row {
			one = b.cellScores(t.row)
		}
		b.valueSums[t.column].add(&one, float64(t.n))
	}
	return classes
}

// stratum is spans that are alike: those of a class for durations, those of an operation for failures.
type stratum struct {
	n              float64
	mean, variance scores
}

// findTail finds the first bucket of the service's slowest 5%.
func (b *builder) findTail() {
	var buckets [numCells >> cellBits]uint64
	for _, t := range b.classCells {
		buckets[t.column>>cellBits] += uint64(t.n)
	}
	b.tail = uint32(len(buckets))
	for slow := uint64(0); b.tail > 0 && slow+buckets[b.tail-1] <= b.spans/20; b.tail-- {
		slow += buckets[b.tail-1]
	}
}

// operation is one or two classes, from the first on.
type operation struct {
	first    int
	classes  []stratum
	failures stratum
}

func (b *builder) operations() (ops []operation) {
	strata, sums := make([]stratum, len(b.t.classes)), b.sumCells()
	for c, class := range b.t.classes {
		if c == 0 || class.op != b.t.classes[c-1].op {
			ops = append(ops, operation{first: c})
		}
		op, s, sum := &ops[len(ops)-1], &strata[c], &sums[c]
		s.n = float64(class.count)
		for at := 0; at < numScores && (at == 0 || sum.scores[at+octaves] > 0); at += kinds {
			mean, tail := sum.scores[at+octaves]/s.n, sum.scores[at+inTail]/s.n
			s.mean[at+octaves], s.variance[at+octaves] = mean, max(sum.squares/s.n-mean*mean, 0)
			s.mean[at+inTail], s.variance[at+inTail] = tail, tail*(1-tail)
		}
		op.classes = strata[op.first : c+1]
		op.failures.n += s.n
		for at := failed; at < numScores; at += kinds { // only the last class has failures
			rate := sum.scores[at] / op.failures.n
			op.failures.mean[at], op.failures.variance[at] = rate, rate*(1-rate)
		}
	}
	return ops
}
