package attrs

import (
	"cmp"
	"math"
	"slices"
)

const (
	// leastEvidence is the surprise, in nats, that makes a value a cause.
	leastEvidence = 7
	// maxCauses and maxKeyCauses are the most causes of a service and of one key.
	maxCauses    = 6
	maxKeyCauses = 3
)

// The scores of a span, which a cause has higher than others of its operation.
const (
	octaves = iota // the logarithm of its duration
	inTail         // 1 if it is among its service's slowest 5%
	failed
	numScores
)

type scores [numScores]float64

// stratum is the spans of one operation.
type stratum struct {
	from, to       int // its classes
	n              float64
	mean, variance scores
}

// suspect is a value, and the sums of scores that its spans would have by chance.
type suspect struct {
	key int
	cause
	n, weight                    float64 // its spans, and how many have others to compare with
	expected, variance, observed scores
	strength                     float64
}

// score adds the scores of n spans in a cell to sum.
func score(sum *scores, cell, tail uint16, n float64) {
	sum[octaves] += n * float64(cell>>cellBits) / (1 << cellScale)
	if cell >= tail {
		sum[inTail] += n
	}
	sum[failed] += n * float64(cell&failedBit)
}

// strata returns the operations, and the first cell of the service's tail.
func (b *builder) strata() (strata []stratum, tail uint16) {
	var cells [numCells >> cellBits]uint64
	for _, class := range b.classes {
		b.eachCell(class.cells, func(cell uint16, n uint32) { cells[cell>>cellBits] += uint64(n) })
	}
	tail = uint16(len(cells))
	for slow := uint64(0); tail > 0 && slow+cells[tail-1] <= b.spans/20; tail-- {
		slow += cells[tail-1]
	}
	tail <<= cellBits
	for from := 0; from < len(b.t.classes); {
		s := stratum{from: from, to: from}
		var squares float64
		for ; s.to < len(b.t.classes) && b.t.classes[s.to].op == b.t.classes[from].op; s.to++ {
			s.n += float64(b.t.classes[s.to].count)
			b.eachCell(b.classes[b.order[s.to]].cells, func(cell uint16, n uint32) {
				score(&s.mean, cell, tail, float64(n))
				squares += float64(n) * float64(cell>>cellBits) * float64(cell>>cellBits)
			})
		}
		for i := range s.mean {
			s.mean[i] /= s.n
			s.variance[i] = s.mean[i] * (1 - s.mean[i])
		}
		s.variance[octaves] = max(squares/(1<<(2*cellScale))/s.n-s.mean[octaves]*s.mean[octaves], 0)
		strata, from = append(strata, s), s.to
	}
	return strata, tail
}

// suspects lists the values that a key's causes could be, and for each of the key's values, which it counts for.
func (b *builder) suspects(k int) (all []suspect, of func(value uint32) []uint32) {
	if k != resourceKey {
		all = make([]suspect, b.t.keys[k].size)
		for v := range all {
			all[v].key, all[v].value = k, uint32(v)
		}
		one := make([]uint32, 1)
		return all, func(v uint32) []uint32 { one[0] = v; return one }
	}
	first := make([]uint32, len(b.t.members))
	for m, d := range b.t.members {
		first[m] = uint32(len(all))
		for v := range d.words {
			all = append(all, suspect{cause: cause{member: m, value: uint32(v)}})
		}
	}
	held := make([]uint32, len(first))
	return all, func(v uint32) []uint32 {
		for m, value := range b.t.resources[v] {
			held[m] = first[m] + value
		}
		return held
	}
}

func (t *Table) domainOf(k int, c *cause) *domain {
	if k == resourceKey {
		return &t.members[c.member]
	}
	return &t.keys[k].domain
}

// weigh appends the values of a key that are slower or fail more than their
// operations explain. Every class must have its own pile.
func (b *builder) weigh(dst []suspect, k int, strata []stratum, tail uint16) []suspect {
	key := &b.t.keys[k]
	all, of := b.suspects(k)
	here := make([]float64, len(all))
	var touched []uint32
	for _, s := range strata {
		for _, card := range key.cards[key.start[s.from]:key.start[s.to]] {
			for _, i := range of(card.value) {
				if here[i] == 0 {
					touched = append(touched, i)
				}
				here[i] += float64(card.n)
			}
		}
		for _, i := range touched {
			all[i].expect(&s, here[i])
			here[i] = 0
		}
		touched = touched[:0]
	}
	for v := 1; v < key.size; v++ {
		if k != resourceKey && all[v].weight == 0 {
			continue
		}
		var sum scores
		var spans float64
		b.eachCell(b.values[b.sources[k][v]].cells, func(cell uint16, n uint32) {
			score(&sum, cell, tail, float64(n))
			spans += float64(n)
		})
		for _, i := range of(uint32(v)) {
			here[i] += spans
			for j := range sum {
				all[i].observed[j] += sum[j]
			}
		}
	}
	for i := range all {
		s := &all[i]
		d := b.t.domainOf(k, &s.cause)
		// The two counts differ if spans repeat the key.
		if s.weight > 0 && here[i] == s.n && s.value != absent && s.value != d.other() && s.judge(isSymptom(d.name)) {
			dst = append(dst, *s)
		}
	}
	return dst
}

// expect adds n spans that are drawn at random from a stratum.
func (s *suspect) expect(from *stratum, n float64) {
	s.n += n
	s.weight += n * (1 - n/from.n)
	spread := n * (from.n - n) / max(from.n-1, 1)
	for i := range s.expected {
		s.expected[i] += n * from.mean[i]
		s.variance[i] += spread * from.variance[i]
	}
}

// judge reports whether the suspect's excess is both sure and large enough to matter.
func (s *suspect) judge(symptom bool) bool {
	var evidence scores
	for i, rule := range [numScores]struct{ step, least float64 }{
		octaves: {0.5, 0.15 * s.weight},
		inTail:  {1, max(0.5*s.variance[inTail], 0.01*s.weight)},
		failed:  {1, 0.005 * s.weight},
	} {
		if excess := s.observed[i] - s.expected[i]; excess >= rule.least {
			evidence[i] = surprise(excess, s.variance[i], rule.step)
		}
	}
	slow := max(evidence[octaves], evidence[inTail])
	s.slowdown = int64(math.Round(16 * (s.observed[octaves] - s.expected[octaves]) / s.weight))
	if slow >= leastEvidence {
		s.evidence = uint64(slow)
	}
	if s.strength = max(slow, evidence[failed]); symptom {
		s.strength = min(slow, leastEvidence)
	}
	return s.strength >= leastEvidence
}

// findCauses gives the keys their causes, without quotas.
func (b *builder) findCauses() {
	strata, tail := b.strata()
	var found []suspect
	for k := range b.t.keys {
		if k == resourceKey || b.t.keys[k].size > 2 || b.t.keys[k].other() == absent {
			found = b.weigh(found, k, strata, tail)
		}
	}
	// Of two values that mark the same spans, such as a version and its one pod, the broader key is the likelier cause.
	slices.SortStableFunc(found, func(x, y suspect) int {
		return cmp.Or(cmp.Compare(float32(y.strength), float32(x.strength)),
			cmp.Compare(len(b.t.domainOf(x.key, &x.cause).words), len(b.t.domainOf(y.key, &y.cause).words)))
	})
	kept := 0
	for _, s := range found[:min(len(found), 16*maxCauses)] {
		key := &b.t.keys[s.key]
		if len(key.causes) == maxKeyCauses || kept >= maxCauses {
			continue
		}
		key.causes = append(key.causes, s.cause)
		if last := len(key.causes) - 1; slices.Contains(b.t.causeOf(s.key), int8(last)) {
			kept++
		} else { // stronger causes cover all its resources
			key.causes = key.causes[:last]
		}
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
		var n, of [numCells]int64
		for v, cause := range untrimmedCauseOf {
			if int(cause) == i {
				b.eachCell(b.values[b.sources[k][v]].cells, func(cell uint16, m uint32) { n[cell] += int64(m) })
			}
		}
		var shared [2][2]uint32
		for status, p := range key.shared {
			shared[status][0], shared[status][1] = p.share(causeOf, i)
		}
		for c, class := range b.t.classes {
			with, without := key.own(c).share(causeOf, i)
			if with+without == 0 {
				with, without = shared[class.status][0], shared[class.status][1]
			}
			if cells := b.classes[b.order[c]].cells; without == 0 {
				b.eachCell(cells, func(cell uint16, m uint32) { n[cell] -= int64(m) })
			} else if with > 0 {
				b.eachCell(cells, func(cell uint16, m uint32) { of[cell] += int64(m) })
			}
		}
		for cell := range n {
			if n[cell] > 0 && of[cell] >= n[cell] && of[cell] <= int64(b.spans) {
				key.causes[i].quotas = append(key.causes[i].quotas, quota{uint16(cell), uint32(n[cell]), uint32(of[cell])})
			}
		}
	}
}
