package values

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"tracefold/internal/span"
)

const (
	// leastEvidence is the surprise, in nats, that makes a value a cause.
	leastEvidence = 7
	// usualSlowdown is the least, in octaves, that makes most values a cause.
	usualSlowdown = 0.35
	// maxSlowdown is in sixteenths of an octave.
	maxSlowdown = 2000
	// maxCauses is the most causes of a service, and maxKeyCauses of one key.
	maxCauses, maxKeyCauses = 12, 4
	// In a service of up to smallService spans, doubtfulEvidence is enough for a key's first doubtfulRounds causes.
	smallService, doubtfulEvidence, doubtfulRounds = 8192, 4, 2
	// In a larger service, a value of up to doubtfulSpans needs leastEvidence, but no allowance for inflation.
	doubtfulSpans = 1024
)

// tally is some spans' number, how many are among the slowest of their row, and the sum of their logs.
type tally uint64

// groupSpans is the most spans that a tally holds.
const tallyBits, groupSpans = 18, 1<<18 - 1

func tallyOf(log uint32, tail bool) tally {
	return 1 | tally(bit(tail))<<tallyBits | tally(log)<<(2*tallyBits)
}

func (t tally) spans() uint32    { return uint32(t) & groupSpans }
func (t tally) tail() uint32     { return uint32(t>>tallyBits) & groupSpans }
func (t tally) octaves() float64 { return float64(uint32(t>>(2*tallyBits))) / perOctave }

// logs has the logarithm of each bucket's duration, in parts of an octave.
var logs = func() (t [newTraceOfRow]uint32) {
	for bucket := range buckets {
		t[bucket] = min(uint32(math.Round(perOctave*math.Log2(float64(grid.Value(uint16(bucket)))+1))), 64*perOctave-1)
	}
	return t
}()

const perOctave = 16

// tail returns the log past which a span is among the slowest of a row.
func (r *row) tail() uint32 {
	var n, all, squares uint64
	for _, s := range r.segments {
		for i, step := 0, s.width*(1+r.spans>>10); i < len(s.cells); i += step {
			x := uint64(logs[s.cells[i+headCell]%newTraceOfRow])
			n, all, squares = n+1, all+x, squares+x*x
		}
	}
	mean := float64(all) / float64(n)
	return uint32(mean + 1.65*math.Sqrt(max(float64(squares)/float64(n)-mean*mean, 0)))
}

// sum is the tally of a group, which is the spans of an operation and status or some of them, and the squares of their logs.
type sum struct {
	tally
	squares uint64
}

// norm is what is usual for the spans of a sum.
type norm struct{ n, perOther, mean, variance, tail float64 }

func (s *sum) norm() norm {
	n := float64(s.spans())
	mean := s.octaves() / n
	return norm{n, 1 / max(n-1, 1), mean, max(float64(s.squares)/(perOctave*perOctave)/n-mean*mean, 0), float64(s.tail()) / n}
}

// The scores that a cause has higher than others like it. Each is summed over all spans,
// and over server spans, which a fault in the service's own work does not dilute.
const (
	octaves = iota
	inTail
	failed
	kinds
)

// score is how far a sum lies above what chance would give, and how many spans had others to compare with.
type score struct{ excess, variance, weight float64 }

// suspect is a value that may be a cause, or several.
type suspect struct {
	inOp   outcomes
	scores [2 * kinds]score
}

type verdict struct {
	cause
	ids              []uint32
	key              *key
	doubtful, chosen bool
	strength, sure   float64 // the evidence, with and without regard to inflation
}

// weigh compares the value's spans in one operation and status with all of those.
func (s *suspect) weigh(here tally, all *norm, server bool) {
	n := float64(here.spans())
	weight := n * (all.n - n) * all.perOther
	if weight <= 0 {
		return
	}
	slower := score{here.octaves() - n*all.mean, weight * all.variance, weight}
	slowest := score{float64(here.tail()) - n*all.tail, weight * all.tail * (1 - all.tail), weight}
	for i := 0; i < kinds || server && i < 2*kinds; i += kinds {
		s.scores[i+octaves].add(slower)
		s.scores[i+inTail].add(slowest)
	}
}

// outcomes is the spans that did not fail, and that did.
type outcomes [2]float64

// weighFailures compares the value's failures in one operation with all of those.
func (s *suspect) weighFailures(all outcomes, server bool) {
	n, total := s.inOp[0]+s.inOp[1], all[0]+all[1]
	rate, weight := all[1]/total, n*(total-n)/max(total-1, 1)
	for i := failed; i < kinds || server && i < 2*kinds; i += kinds {
		s.scores[i].add(score{s.inOp[1] - n*rate, weight * rate * (1 - rate), weight})
	}
	s.inOp = outcomes{}
}

func (s *score) add(other score) {
	*s = score{s.excess + other.excess, s.variance + other.variance, s.weight + other.weight}
}

// surprise is the evidence, in nats, that a sum lies excess above its expected
// value by more than chance. It is Bennett's bound for terms of at most step.
func surprise(excess, variance, step float64) float64 {
	if excess <= 0 || variance < 1e-9 {
		return 0
	}
	u := step * excess / variance
	return variance / (step * step) * ((1+u)*math.Log1p(u) - u)
}

// isSymptom reports whether a key restates a span's outcome, and so cannot explain it.
func isSymptom(key string) bool {
	switch span.DimensionOf(key) {
	case "error", "error.type", "error.message", "otel.status_code", span.KeyStatusMessage, span.KeyEventName, span.KeyOmitted,
		span.KeyExceptionType, "exception.message", "exception.stacktrace",
		"http.status_text", span.DimHTTPStatus, span.DimRPCStatus, "db.response.status_code":
		return true
	}
	return false
}

// judge weighs the suspect's excess where it is large enough to matter: by leastSlowdown octaves, twice the tail, or half as many failures again.
func (s *suspect) judge(inflation, leastSlowdown float64) (v verdict) {
	for i, sc := range s.scores {
		step, least := 0.5, leastSlowdown*sc.weight
		switch i % kinds {
		case inTail:
			step, least = 1, max(sc.variance, 0.01*sc.weight)
		case failed:
			step, least = 1, max(0.5*sc.variance, 0.005*sc.weight)
		}
		if sc.excess < least {
			continue
		}
		evidence := surprise(sc.excess, sc.variance, step)
		v.sure = max(v.sure, evidence)
		if i < kinds {
			evidence /= inflation
		} else { // a trace has fewer server spans in one service than others
			evidence /= math.Sqrt(inflation)
		}
		if v.strength = max(v.strength, evidence); i%kinds != failed {
			v.evidence = max(v.evidence, uint64(evidence))
		}
	}
	slowdown := math.Round(16 * s.scores[octaves].excess / max(s.scores[octaves].weight, 0.5))
	v.slowdown = int64(min(max(slowdown, -maxSlowdown), maxSlowdown))
	v.doubtful = v.sure < leastEvidence || v.strength < leastEvidence/2
	return v
}

// slowTogether returns one suspect for all of a key's slow values, if they are too
// many to be causes one by one, as the larger sizes of a request may be.
func (b *builder) slowTogether(k *key) *verdict {
	if k.resource || !k.gated() {
		return nil
	}
	var group suspect
	var ids []uint32
	for _, id := range k.values {
		v := &b.used[id]
		if sc := v.scores[octaves]; sc.excess > 0.75*sc.weight && sc.weight > 0 && !v.opaque {
			ids = append(ids, id)
			group.scores[octaves].add(sc)
		}
	}
	// A tenant's or a host's few slow traces are their luck, so only numbers count as one.
	v := group.judge(8, usualSlowdown)
	if len(ids) <= maxKeyCauses || v.doubtful || b.used[ids[0]].typ == span.TypeString {
		return nil
	}
	v.ids, v.key = ids, k
	return new(v)
}

// inflation estimates how many times the variance of values' slowness exceeds that of
// independent spans, as the spans of one trace share their luck. It takes most values to be innocent.
func (b *builder) inflation(keys []*key) float64 {
	var squares []float64
	for _, k := range keys {
		for _, id := range k.values {
			if s := b.used[id].suspect; s != nil && s.scores[octaves].variance > 1e-9 && s.scores[octaves].weight >= 4 {
				sc := s.scores[octaves]
				squares = append(squares, sc.excess*sc.excess/sc.variance)
			}
		}
	}
	if len(squares) < 5 {
		return 1
	}
	slices.Sort(squares)
	const medianOfChiSquare = 0.455
	return min(max(squares[len(squares)/2]/medianOfChiSquare, 1), 16)
}

// findCauses chooses the values that are counted by duration.
func (b *builder) findCauses() {
	var found []*verdict
	var keys []*key
	for _, k := range b.usedKeys {
		if group := b.slowTogether(k); group != nil {
			found = append(found, group)
		} else if !isSymptom(k.name) {
			keys = append(keys, k)
		}
	}
	inflation := b.inflation(keys)
	for _, k := range keys {
		for _, id := range k.values {
			if s := b.suspectOf(k, id, inflation); s != nil {
				found = append(found, s)
			}
		}
	}
	if b.lostDependencies = !b.joint && len(found) > 0; b.joint {
		b.chooseCauses(found)
	}
}

func (b *builder) suspectOf(k *key, id uint32, inflation float64) *verdict {
	v := &b.used[id]
	if v.suspect == nil || v.opaque || v.scores[failed].weight == 0 || !k.resource && 400*v.uses < k.uses && !k.gated() && !b.recurs(k) {
		return nil
	}
	// A zone with many spans misses the gate on its p99 when it is a tenth slower. Other keys have too many values that are.
	leastSlowdown := usualSlowdown
	if k.resource && v.uses >= doubtfulSpans/4 {
		leastSlowdown = 0.14
	}
	found := v.judge(inflation, leastSlowdown)
	// People compare a canary with the rest, however few its spans, and look at a value that is in a few bad traces.
	canary := k.resource && len(k.values) <= 4 && 20*v.uses <= b.spans
	looksBad := b.spans <= smallService && found.sure >= doubtfulEvidence || v.uses <= doubtfulSpans && found.sure >= leastEvidence
	if found.doubtful && !canary && !looksBad {
		return nil
	}
	found.ids, found.key, found.doubtful = []uint32{id}, k, found.doubtful && !canary
	return new(found)
}

// chooseCauses keeps each key's strongest suspect, then each key's second, and so on.
func (b *builder) chooseCauses(found []*verdict) {
	slices.SortFunc(found, func(x, y *verdict) int {
		return cmp.Or(bit(x.doubtful)-bit(y.doubtful), cmp.Compare(float32(y.strength), float32(x.strength)),
			len(x.key.values)-len(y.key.values), strings.Compare(b.used[x.ids[0]].word, b.used[y.ids[0]].word), bit(x.key.resource)-bit(y.key.resource))
	})
	taken := map[*key]int{}
	for round := range maxKeyCauses {
		for _, s := range found {
			if s.chosen || taken[s.key] != round || len(b.found) == maxCauses || s.doubtful && round >= doubtfulRounds {
				continue
			}
			s.chosen, b.found = true, append(b.found, s)
			taken[s.key]++
			for _, id := range s.ids {
				b.used[id].chosen = true
			}
		}
	}
}
