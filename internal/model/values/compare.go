package values

import (
	"cmp"
	"math"
	"slices"

	"tracefold/internal/model/hist"
	"tracefold/internal/span"
)

// Finding is a value that failing or slow spans have more often than their operations explain.
type Finding struct {
	Key      string `json:"key"`
	Value    string `json:"value"`
	Resource bool   `json:"resource"` // the key is of the resource
	// Symptom means that the key restates the outcome, as a status code does. Symptoms rank last.
	Symptom bool `json:"symptom"`
	// Standing means that it stood out about as much in the baseline. Those rank after new ones.
	Standing bool    `json:"standing"`
	Spans    uint64  `json:"spans"`
	Share    float64 `json:"share"` // of all the spans compared
	Errors   uint64  `json:"errors"`
	// ErrorRate is that of the value's spans, and UsualErrorRate that of all spans of the same operations.
	ErrorRate      float64 `json:"error_rate"`
	UsualErrorRate float64 `json:"usual_error_rate"`
	// Estimated means that Share and the rates count sampled spans as all those that they stand for.
	Estimated bool `json:"estimated,omitempty"`
	// Only from Slow, over the models in which the value was slow: how many times
	// as long its spans took as others of their operations, and their p99 to 5%.
	Slowdown float64 `json:"slowdown,omitempty"`
	P99      int64   `json:"p99_ns,omitempty"`
	// Evidence orders the findings. It is minus the logarithm of the odds that chance alone did this.
	Evidence float64 `json:"evidence"`
}

// Comparison adds up the values of one service, from any models and regions, to
// rank what is different about its failing and its slow spans.
type Comparison struct {
	// Baseline, if set, is the same service at an earlier time.
	Baseline *Comparison

	spans   float64 // weighted
	sampled bool
	values  map[comparedID]*compared
	choices map[comparedID]int // about how many values each key has
}

type comparedID struct {
	hash     uint64
	resource bool
}

type compared struct {
	pair *span.Pair
	// Its spans and errors, and the errors that it would have by chance, all weighted by sampling rates.
	spans, errors, expected float64
	// These are by whether a span failed: those received, and their part in the variance of errors if each weighed 1.
	received, variance [2]float64

	slowEvidence, slowSpans, slowOctaves float64
	durations                            hist.Histogram
}

// NewComparison returns an empty Comparison.
func NewComparison() *Comparison {
	return &Comparison{values: map[comparedID]*compared{}, choices: map[comparedID]int{}}
}

// Add adds one model's values, whose rows are given. If only is not nil, the other rows are left out.
func (c *Comparison) Add(r Reader, rows []*span.Row, only *Selection) {
	ops := map[uint64]*[2]float64{} // the spans that did not fail, and that did
	of := make([]*[2]float64, len(rows))
	for i, row := range rows {
		if only == nil || only.Wanted(row) {
			ops[row.Op.Hash] = cmp.Or(ops[row.Op.Hash], new([2]float64))
			of[i] = ops[row.Op.Hash]
		}
	}
	r.Tally(func(row int, status span.Status, p *span.Pair, _ bool, spans float64) {
		if p == nil && row < len(of) && of[row] != nil {
			weight := rows[row].Weight()
			of[row][bit(status == span.StatusError)] += weight * spans
			c.spans, c.sampled = c.spans+weight*spans, c.sampled || weight > 1
		}
	})
	r.Tally(func(row int, status span.Status, p *span.Pair, resource bool, spans float64) {
		if p == nil {
			return
		}
		v := c.value(p, resource)
		if row < len(of) && of[row] != nil {
			rate := of[row][1] / (of[row][0] + of[row][1])
			v.received[bit(status == span.StatusError)] += spans
			spans *= rows[row].Weight()
			v.spans += spans
			v.errors += spans * float64(bit(status == span.StatusError))
			v.expected += spans * rate
			v.variance[0] += spans * (1 - rate) * rate * rate
			v.variance[1] += spans * rate * (1 - rate) * (1 - rate)
		}
	})
	var slow []Cause
	if !slices.Contains(of, nil) {
		slow = r.Causes()
	} else if t, ok := r.(*Table); ok { // a model of version 2 knows slowness only for the whole service
		slow = t.causesAmong(rows, *only)
	}
	for _, cause := range slow {
		v, spans := c.value(cause.Pair, cause.Resource), 1e-6+float64(cause.Durations.Count()) // not 0, so that it has its slowdown
		for _, b := range cause.Durations {
			v.durations = v.durations.Add(b.Index, b.Count)
		}
		v.slowEvidence += cause.Evidence
		v.slowSpans += spans
		v.slowOctaves += spans * cause.Octaves
	}
}

func (c *Comparison) value(p *span.Pair, resource bool) *compared {
	v := c.values[comparedID{p.Hash, resource}]
	if v == nil {
		v = &compared{pair: p}
		c.values[comparedID{p.Hash, resource}] = v
		c.choices[comparedID{p.KeyHash, resource}] += 1 + gatedValues*bit(p.Opaque)
	}
	return v
}

// Failing returns the values that go with errors, the likeliest cause first.
func (c *Comparison) Failing() []Finding {
	return c.rank(func(v *compared, f *Finding) float64 {
		if v.errors >= 1.1*v.expected {
			// Certainty rests on the spans received, so the excess is in units of one failure's weight.
			passed, failed := max((v.spans-v.errors)/max(v.received[0], 1), 1), max(v.errors/max(v.received[1], 1), 1)
			f.Evidence = surprise((v.errors-v.expected)/failed, (passed*v.variance[0]+failed*v.variance[1])/(failed*failed), 1)
		}
		return (v.errors - v.expected) / v.spans
	})
}

// Slow returns the values that go with long durations, the likeliest cause first.
func (c *Comparison) Slow() []Finding {
	return c.rank(func(v *compared, f *Finding) float64 {
		if v.slowEvidence > 0 {
			f.Evidence, f.Slowdown, f.P99 = v.slowEvidence, math.Exp2(v.slowOctaves/v.slowSpans), v.durations.Quantile(0.99)
		}
		return max(v.slowOctaves/v.slowSpans, 0.1) // a slow tail barely moves the mean
	})
}

// Tier puts new findings before standing ones, and symptoms last.
func (f *Finding) Tier() int {
	switch {
	case f.Symptom:
		return 2
	case f.Standing:
		return 1
	}
	return 0
}

// rank returns the findings to which judge gives enough evidence. judge returns the size of the effect.
func (c *Comparison) rank(judge func(*compared, *Finding) float64) []Finding {
	type ranked struct {
		Finding
		choices int
	}
	var all []ranked
	for id, v := range c.values {
		var f, before Finding
		effect := judge(v, &f)
		if f.Evidence < leastEvidence || v.spans < 0.5 || v.pair.Opaque {
			continue
		}
		if c.Baseline != nil && c.Baseline.values[id] != nil {
			f.Standing = effect < 2*judge(c.Baseline.values[id], &before) && before.Evidence >= leastEvidence/2
		}
		f.Key, f.Value, f.Resource, f.Symptom = v.pair.Key, Text(v.pair), id.resource, isSymptom(v.pair.Key)
		f.Spans, f.Errors, f.Estimated = uint64(math.Round(v.received[0]+v.received[1])), uint64(math.Round(v.received[1])), c.sampled
		f.Share, f.ErrorRate, f.UsualErrorRate = v.spans/c.spans, v.errors/v.spans, v.expected/v.spans
		all = append(all, ranked{f, c.choices[comparedID{v.pair.KeyHash, id.resource}]})
	}
	slices.SortFunc(all, func(a, b ranked) int {
		// Of two values that mark the same spans, the broader key is the likelier cause.
		return cmp.Or(a.Tier()-b.Tier(), cmp.Compare(float32(b.Evidence), float32(a.Evidence)), cmp.Compare(a.choices, b.choices),
			cmp.Compare(a.Key, b.Key), cmp.Compare(a.Value, b.Value))
	})
	findings := make([]Finding, len(all))
	for i := range all {
		findings[i] = all[i].Finding
	}
	return findings
}
