package attrs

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

// stratum is spans that are alike: those of a class for durations, those of an operation for failures.
type stratum struct {
	n              float64
	mean, variance scores
}

// sumCells adds up the lists of cells from first on.
func (b *builder) sumCells(first int32) cellSum {
	var n, buckets, squares, tail [1 << cellBits]uint64 // by a cell's bits
	for at := first; at != 0; at = b.cells[at].next {
		eachTally(b.cells[at].tallies, func(cell, m uint32) {
			bucket := uint64(cell >> cellBits)
			n[cell%4] += uint64(m)
			buckets[cell%4] += uint64(m) * bucket
			squares[cell%4] += uint64(m) * bucket * bucket
			if bucket >= b.tail {
				tail[cell%4] += uint64(m)
			}
		})
	}
	var sum cellSum
	for bits := range n {
		sum.n += float64(n[bits])
		sum.squares += float64(squares[bits]) / (1 << (2 * cellScale))
		for at := 0; at == 0 || at == kinds && bits&serverBit != 0; at += kinds {
			sum.scores[at+octaves] += float64(buckets[bits]) / (1 << cellScale)
			sum.scores[at+inTail] += float64(tail[bits])
			sum.scores[at+failed] += float64(n[bits]) * float64(bits&failedBit)
		}
	}
	return sum
}

// findTail finds the first bucket of the service's slowest 5%.
func (b *builder) findTail() {
	var buckets [numCells >> cellBits]uint64
	for _, class := range b.classes {
		b.eachCell(class.cells, func(cell uint16, n uint32) { buckets[cell>>cellBits] += uint64(n) })
	}
	b.tail = uint64(len(buckets))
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
	strata := make([]stratum, len(b.t.classes))
	for c, class := range b.t.classes {
		if c == 0 || class.op != b.t.classes[c-1].op {
			ops = append(ops, operation{first: c})
		}
		op, s, sum := &ops[len(ops)-1], &strata[c], b.sumCells(b.classes[b.order[c]].cells)
		s.n = float64(class.count)
		for at := 0; at < numScores && (at == 0 || sum.scores[at+octaves] > 0); at += kinds {
			mean, tail := sum.scores[at+octaves]/s.n, sum.scores[at+inTail]/s.n
			s.mean[at+octaves], s.variance[at+octaves] = mean, max(sum.squares/s.n-mean*mean, 0)
			s.mean[at+inTail], s.variance[at+inTail] = tail, tail*(1-tail)
		}
		op.classes, op.failures.n = strata[op.first:c+1], op.failures.n+s.n
		for at := failed; at < numScores; at += kinds { // only the last class has failures
			rate := sum.scores[at] / op.failures.n
			op.failures.mean[at], op.failures.variance[at] = rate, rate*(1-rate)
		}
	}
	return ops
}
