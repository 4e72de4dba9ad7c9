package values

import "math"

// A value goes with failures if its spans fail more than the other spans of the same operations. They are compared within
// each model, so that an outage does not blame whichever values happened to be busy during it. But a version that has
// reached every request has no other spans beside it, so such a value is also compared with the time before it appeared.

// leastRatio is how many times as often as the others a value's spans must fail.
const leastRatio = 1.1

func (o outcomes) total() float64 { return o[0] + o[1] }

func (o outcomes) rate() float64 { return o[1] / max(o.total(), 1e-9) }

func (o outcomes) plus(p outcomes) outcomes { return outcomes{o[0] + p[0], o[1] + p[1]} }

func (o outcomes) minus(p outcomes) outcomes { return outcomes{max(o[0]-p[0], 0), max(o[1]-p[1], 0)} }

// contrast compares a value's spans with the others in several sets of spans, as the Mantel-Haenszel test does.
type contrast struct {
	spans  float64 // the value's, in the sets that have others too
	weight float64 // of those sets together
	// excess is the value's failures beyond its share of all, and others the error rate of the other spans times the weight.
	excess, others float64
	// variance is that of excess, from the spans that passed and from those that failed, if each weighed 1.
	variance [2]float64
}

// The bound that a contrast's evidence rests on is loose where a set has a handful of spans. So the sets of quiet models
// are also put to an exact test, of whether the value's odds of failing are e to the power of starkOdds times the others'.
const starkOdds = 3

// mostOfOneModel is the most evidence that one model gives in that test, since one request can fail many spans.
const mostOfOneModel = 4

// starkEvidence is the logarithm of that test's likelihood ratio in one set of spans. By chance, the value's failures are hypergeometric.
func starkEvidence(own, others outcomes) float64 {
	n, m, failed := math.Round(own.total()), math.Round(others.total()), math.Round(own[1]+others[1])
	if failed == 0 || n == 0 || m == 0 {
		return 0
	}
	var byChance, tilted float64
	for x, ways := max(failed-m, 0), 1.0; x <= min(n, failed); x++ { // ways is relative to those of the fewest failures
		byChance, tilted = byChance+ways, tilted+ways*math.Exp(starkOdds*(x-own[1]))
		ways *= (n - x) * (failed - x) / ((x + 1) * (m - failed + x + 1))
	}
	return math.Log(byChance / tilted)
}

// add adds one set of spans: the value's own, and the others.
func (k *contrast) add(own, others outcomes) {
	all := own.plus(others)
	if own.total() == 0 || others.total() < 0.5 {
		return
	}
	rate, weight := all.rate(), own.total()*others.total()/all.total()
	k.spans, k.weight = k.spans+own.total(), k.weight+weight
	k.excess, k.others = k.excess+own[1]-own.total()*rate, k.others+weight*others.rate()
	weight *= all.total() / max(all.total()-1, 1)
	k.variance[0] += weight * (1 - rate) * rate * rate
	k.variance[1] += weight * rate * (1 - rate) * (1 - rate)
}

// judge returns by how much a value's error rate exceeds the others', and the evidence for that.
// own and others are how many spans each one that was received stands for, by whether it failed.
func (k *contrast) judge(own, others outcomes) (difference, evidence float64) {
	if k.weight == 0 || k.excess < (leastRatio-1)*k.others {
		return 0, 0
	}
	// Certainty rests on the spans received, mostly on those of the smaller side. The excess is in units of one failure's weight.
	part := k.weight / k.spans
	passed, failed := part*own[0]+(1-part)*others[0], part*own[1]+(1-part)*others[1]
	return k.excess / k.weight, surprise(k.excess/failed, (passed*k.variance[0]+failed*k.variance[1])/(failed*failed), 1)
}

// weights returns how many spans each one that was received stands for.
func weights(weighted, received outcomes) outcomes {
	return outcomes{max(weighted[0]/max(received[0], 1), 1), max(weighted[1]/max(received[1], 1), 1)}
}

// Failing returns the values that go with errors, the likeliest cause first.
func (c *Comparison) Failing() []Finding {
	return c.rank(func(c *Comparison, v *compared, f *Finding) (difference float64) {
		own, others := weights(v.weighted, v.received), weights(c.weighted.minus(v.weighted), c.received.minus(v.received))
		difference, f.Evidence = v.inModels.judge(own, others)
		// An exact test leaves no margin, and a service has many values, so it counts only well past the least evidence.
		if difference > 0 && !c.sampled && v.mostlyQuiet() && v.stark >= 2*leastEvidence {
			f.Evidence = max(f.Evidence, v.stark)
		}
		if between := c.quiet.failing(v.quiet); between > f.Evidence {
			difference, f.Evidence = v.weighted.rate()-c.usualErrorRate(v, false), between
		}
		if c.isNew(v) {
			var k contrast
			for _, o := range v.ops {
				k.add(o.spans, c.others(v, o, true))
			}
			if rise, evidence := k.judge(own, weights(c.Baseline.weighted, c.Baseline.received)); evidence > f.Evidence {
				difference, f.Evidence, f.New = rise, evidence, true
			}
		}
		return difference
	})
}

// isNew reports whether a value has come since the baseline, is now on most spans of its operations, and has brought the failures with it.
// It has not if its spans passed in the baseline, or if the others fail now too.
func (c *Comparison) isNew(v *compared) bool {
	const leastFailures = 5
	if c.Baseline == nil || v.received[1] < 2*leastFailures {
		return false
	}
	var now, before, ownBefore outcomes
	for _, o := range v.ops {
		now, before, ownBefore = now.plus(c.ops[o.op]), before.plus(c.Baseline.ops[o.op]), ownBefore.plus(c.Baseline.spansOf(v.id, o.op))
	}
	share, rate, rest := v.weighted.total()/now.total(), v.weighted.rate(), now.minus(v.weighted)
	passedBefore := rate*ownBefore.total() >= leastFailures && ownBefore.rate() < rate/3
	othersFail := rest[1] >= leastFailures && rest.rate() > (rate+before.minus(ownBefore).rate())/2
	return share >= 0.5 && 2*ownBefore.total() < share*before.total() && !passedBefore && !othersFail
}

// spansOf returns a value's spans in one operation.
func (c *Comparison) spansOf(id comparedID, op uint64) outcomes {
	if v := c.values[id]; v != nil {
		if i, found := v.find(op); found {
			return v.ops[i].spans
		}
	}
	return outcomes{}
}

// others returns the spans of one of a value's operations that lack the value, in all models, and if asked in the baseline's too.
func (c *Comparison) others(v *compared, o opSpans, withBaseline bool) outcomes {
	others := c.ops[o.op].minus(o.spans)
	if withBaseline {
		return others.plus(c.Baseline.ops[o.op].minus(c.Baseline.spansOf(v.id, o.op)))
	}
	return others
}

// usualErrorRate is that of the other spans of a value's operations. Each operation counts as much as the value has of it.
func (c *Comparison) usualErrorRate(v *compared, withBaseline bool) float64 {
	var errors, spans float64
	for _, o := range v.ops {
		if others := c.others(v, o, withBaseline); others.total() >= 0.5 {
			errors, spans = errors+o.spans.total()*others.rate(), spans+o.spans.total()
		}
	}
	return errors / max(spans, 1e-9)
}
