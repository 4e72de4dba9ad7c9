package attrs

import (
	"cmp"
	"math"
	"slices"
)

const (
	// leastEvidence is the surprise, in nats, that makes a value a cause.
	leastEvidence = 7
	// maxSlowdown is in sixteenths of an octave.
	maxSlowdown = 2000
	// maxCauses is the most causes of a service, and maxKeyCauses of one key.
	maxCauses    = 12
	maxKeyCauses = 4
	// In a service of up to smallService spans, doubtfulEvidence is enough for a key's first doubtfulRounds causes.
	smallService, doubtfulEvidence, doubtfulRounds = 8192, 4, 2
	// In a larger service, a value of up to doubtfulSpans needs leastEvidence, but no allowance for inflation.
	doubtfulSpans = 1024
)

// suspect is a value, and the sums of scores that its spans would have by chance.
type suspect struct {
	key int
	cause
	n, spans                     float64 // by its cards, and by its cells
	weight                       scores  // how many of them have others to compare with
	expected, variance, observed scores
	doubtful                     bool
	strength, sure               float64 // the evidence, with and without regard to inflation
}

// suspects lists the values that a key's causes could be, and for each of the key's values, which it counts for.
func (b *builder) suspects(k int) (all []suspect, of func(value uint32) []uint32) {
	all = b.allSuspects[:0]
	defer func() { b.allSuspects = all }()
	if k != resourceKey {
		for v := range b.t.keys[k].size {
			all = append(all, suspect{key: k, cause: cause{values: b.single(v)}})
		}
		return all, func(v uint32) []uint32 { return b.single(int(v)) }
	}
	first := make([]uint32, len(b.t.members))
	for m, d := range b.t.members {
		first[m] = uint32(len(all))
		for v := range d.words {
			all = append(all, suspect{cause: cause{member: m, values: b.single(v)}})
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

// single returns a list of one value, which must not be changed.
func (b *builder) single(v int) []uint32 {
	for len(b.numbers) <= v {
		b.numbers = append(b.numbers, uint32(len(b.numbers)))
	}
	return b.numbers[v : v+1 : v+1]
}

func (t *Table) domainOf(k int, c *cause) *domain {
	if k == resourceKey {
		return &t.members[c.member]
	}
	return &t.keys[k].domain
}

// weigh returns the named values of a key that can be compared with others of
// their operations, until the next call. Every class must have its own pile.
func (b *builder) weigh(k int, ops []operation) []suspect {
	key := &b.t.keys[k]
	all, of := b.suspects(k)
	here := make([][2]float64, len(all)) // by class of the current operation
	var touched []uint32
	for o := range ops {
		op := &ops[o]
		for c := range op.classes {
			for _, card := range key.own(op.first + c) {
				for _, i := range of(card.value) {
					if here[i] == [2]float64{} {
						touched = append(touched, i)
					}
					here[i][c] += float64(card.n)
				}
			}
		}
		for _, i := range touched {
			all[i].n += here[i][0] + here[i][1]
			all[i].expect(&op.failures, here[i][0]+here[i][1])
			for c := range op.classes {
				all[i].expect(&op.classes[c], here[i][c])
			}
			here[i] = [2]float64{}
		}
		touched = touched[:0]
	}
	for v := 1; v < key.size; v++ {
		if k == resourceKey || all[v].weight != (scores{}) {
			sum := &b.valueSums[b.sources[k][v]]
			for _, i := range of(uint32(v)) {
				all[i].spans += sum.n
				for j, score := range sum.scores {
					all[i].observed[j] += score
				}
			}
		}
	}
	kept := all[:0]
	for i := range all {
		// The two counts differ if spans repeat the key.
		if s := &all[i]; s.weight != (scores{}) && s.spans == s.n && s.values[0] != absent && s.values[0] != b.t.domainOf(k, &s.cause).other() {
			kept = append(kept, *s)
		}
	}
	return kept
}

// expect adds n spans that are drawn at random from a stratum.
func (s *suspect) expect(from *stratum, n float64) {
	if n == 0 {
		return
	}
	weight := n * (from.n - n) / max(from.n-1, 1)
	for i := range from.mean {
		if from.mean[i] > 0 {
			s.expected[i] += n * from.mean[i]
			s.variance[i] += weight * from.variance[i]
			s.weight[i] += weight
		}
	}
}

func (s *suspect) excess(score int) float64 { return s.observed[score] - s.expected[score] }

// inflation estimates how many times the variance of a key's slowness exceeds
// that of independent spans, as the spans of one trace share their luck. It takes
// most of the values to be innocent.
func inflation(all []suspect) (factor float64, known bool) {
	var squares []float64
	for i := range all {
		if s := &all[i]; s.variance[octaves] > 1e-9 && s.weight[octaves] >= 4 {
			squares = append(squares, s.excess(octaves)*s.excess(octaves)/s.variance[octaves])
		}
	}
	if len(squares) < 5 {
		return 1, false
	}
	slices.Sort(squares)
	const medianOfChiSquare = 0.455
	return min(max(squares[len(squares)/2]/medianOfChiSquare, 1), 16), true
}

// leastSlowdown is in octaves. A zone or version with many spans misses the gate on
// its p99 when it is a tenth slower. Other keys have too many values that are.
func (s *suspect) leastSlowdown() float64 {
	if s.key == resourceKey && s.n >= doubtfulSpans/4 {
		return 0.14
	}
	return 0.35
}

// judge reports whether the suspect's excess is both sure and large enough to matter.
func (s *suspect) judge(inflation float64) bool {
	var slow float64
	s.strength, s.sure = 0, 0
	for i := range numScores {
		step, least := 1.0, max(0.5*s.variance[i], 0.005*s.weight[i])
		switch i % kinds {
		case octaves:
			step, least = 0.5, s.leastSlowdown()*s.weight[i]
		case inTail:
			least = max(s.variance[i], 0.01*s.weight[i])
		}
		if s.excess(i) < least {
			continue
		}
		evidence := surprise(s.excess(i), s.variance[i], step)
		s.sure = max(s.sure, evidence)
		if i < kinds {
			evidence /= inflation
		} else { // a trace has fewer server spans in one service than others
			evidence /= math.Sqrt(inflation)
		}
		s.strength = max(s.strength, evidence)
		if i%kinds != failed {
			slow = max(slow, evidence)
		}
	}
	slowdown := math.Round(16 * s.excess(octaves) / max(s.weight[octaves], 0.5))
	s.evidence, s.slowdown = uint64(slow), int64(min(max(slowdown, -maxSlowdown), maxSlowdown))
	return s.sure >= leastEvidence && s.strength >= leastEvidence/2
}

// slowTogether returns one suspect for all of a key's slow values, if they are too
// many to be causes one by one, as the larger sizes of a request may be.
func slowTogether(all []suspect) (group suspect, ok bool) {
	for i := range all {
		if s := &all[i]; s.excess(octaves) > 0.75*s.weight[octaves] && s.weight[octaves] > 0 {
			group.key = s.key
			group.values = append(group.values, s.values[0])
			group.weight[octaves] += s.weight[octaves]
			group.variance[octaves] += s.variance[octaves]
			group.observed[octaves] += s.excess(octaves)
		}
	}
	return group, len(group.values) > maxKeyCauses && group.judge(8)
}

// covers reports whether a value is in a group, and stands out neither by its slowness nor by its failures.
func (s *suspect) covers(value *suspect, inflation float64) bool {
	value.judge(inflation)
	return slices.Contains(s.values, value.values[0]) && value.strength < min(float64(value.evidence+1), 2*s.strength)
}

// isCanary reports whether a suspect is a small minority among a few versions or
// the like. People compare those even when too few spans make them no cause.
func (b *builder) isCanary(s *suspect) bool {
	return s.key == resourceKey && len(b.t.members[s.member].words) <= 5 && 20*s.n <= float64(b.spans)
}

// isDoubtful reports whether a judged suspect looks bad, but is in too few traces to be sure of.
// Its quotas cost little, and people will look at it.
func (b *builder) isDoubtful(s *suspect) bool {
	looksBad := b.spans <= smallService && s.sure >= doubtfulEvidence || s.n <= doubtfulSpans && s.sure >= leastEvidence
	return looksBad && (s.key == resourceKey || b.t.keys[s.key].follows())
}

// findCauses gives the keys their causes, without quotas.
func (b *builder) findCauses() {
	b.findTail()
	ops := b.operations()
	var found []suspect
	var followed []float64 // the inflations of keys that follow
	inflations := make([]float64, len(b.t.keys))
	for k := range b.t.keys {
		key := &b.t.keys[k]
		if !key.varies() || isSymptom(key.name) {
			continue
		}
		all := b.weigh(k, ops)
		group, grouped := slowTogether(all)
		if grouped = grouped && k != resourceKey && key.gated() && !key.follows(); grouped {
			found = append(found, group)
		}
		var known bool
		if inflations[k], known = inflation(all); known && key.follows() {
			followed = append(followed, inflations[k])
		}
		for i := range all {
			if s := &all[i]; s.judge(1) && (!grouped || !group.covers(s, inflations[k])) || b.isCanary(s) || b.isDoubtful(s) {
				found = append(found, *s)
			}
		}
	}
	// Keys that follow share one inflation, or a tenant's plan could outrank the tenant by having too few values to tell.
	slices.Sort(followed)
	for k := range inflations {
		if len(followed) > 0 && b.t.keys[k].follows() {
			inflations[k] = followed[len(followed)/2]
		}
	}
	kept := found[:0]
	for i := range found {
		s := &found[i]
		if sure := len(s.values) > 1 || s.judge(inflations[s.key]) || b.isCanary(s); sure || b.isDoubtful(s) {
			s.doubtful = !sure
			kept = append(kept, *s)
		}
	}
	b.chooseCauses(kept)
}

// chooseCauses keeps each key's strongest suspect, then each key's second, and so on.
func (b *builder) chooseCauses(found []suspect) {
	// Of two values that mark the same spans, such as a version and its one pod, the broader key is the likelier cause.
	slices.SortStableFunc(found, func(x, y suspect) int {
		return cmp.Or(cmp.Compare(bit(x.doubtful), bit(y.doubtful)), cmp.Compare(float32(y.strength), float32(x.strength)),
			cmp.Compare(len(b.t.domainOf(x.key, &x.cause).words), len(b.t.domainOf(y.key, &y.cause).words)))
	})
	found = found[:min(len(found), 64*maxCauses)]
	kept := 0
	for round := range maxKeyCauses {
		for i := range found {
			s, key := &found[i], &b.t.keys[found[i].key]
			if s.values == nil || len(key.causes) != round || kept == maxCauses || s.doubtful && round >= doubtfulRounds {
				continue
			}
			old := key.causes
			// A group comes last, so that it leaves out its values that are causes themselves.
			key.causes = append(slices.Clone(old), s.cause)
			if b.isCanary(s) { // it comes first, or its zone could take its resources
				key.causes = append([]cause{s.cause}, old...)
			}
			slices.SortStableFunc(key.causes, func(x, y cause) int { return cmp.Compare(len(x.values), len(y.values)) })
			if s.key != resourceKey || b.t.everyCauseHasResources() {
				kept++
			} else { // it adds nothing to the stronger causes
				key.causes = old
			}
			s.values = nil
		}
	}
}

// everyCauseHasResources reports whether none of the resource's causes is covered by those before it.
func (t *Table) everyCauseHasResources() bool {
	causeOf := t.causeOf(resourceKey)
	for i := range t.keys[resourceKey].causes {
		if !slices.Contains(causeOf, int8(i)) {
			return false
		}
	}
	return true
}
