package values

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"tracefold/internal/span"
	"tracefold/internal/span/hist"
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
	// New means that it came after the baseline, and that the spans which it is compared with include the baseline's.
	New bool `json:"new,omitempty"`
	// ErrorRate is that of the value's spans, and UsualErrorRate that of the other spans of the same operations.
	ErrorRate      float64 `json:"error_rate"`
	UsualErrorRate float64 `json:"usual_error_rate"`
	// Estimated means that Share and the rates count sampled spans as all those that they stand for.
	Estimated bool `json:"estimated,omitempty"`
	// Only from Slow: how many times as long its spans took as others of their operations, and their p99 to 5%.
	Slowdown float64 `json:"slowdown,omitempty"`
	P99      int64   `json:"p99_ns,omitempty"`
	// A model has the durations only of values that it found slow. If only some did, SlowShare of the value's spans are in those,
	// and WhenSlow is their slowdown. Slowdown then only orders values, as it assumes that the rest were like the others.
	SlowShare float64 `json:"slow_share,omitempty"`
	WhenSlow  float64 `json:"when_slow,omitempty"`
	// Evidence orders the findings. It is minus the logarithm of the odds that chance alone did this.
	Evidence float64 `json:"evidence"`
}

// Comparison adds up the values of one service, from any models and regions, to
// rank what is different about its failing and its slow spans.
type Comparison struct {
	// Baseline, if set, is the same service at an earlier time.
	Baseline *Comparison

	weighted, received outcomes // all spans
	sampled            bool
	values             map[comparedID]*compared
	keys               map[comparedID]*comparedKey
	ops                map[uint64]outcomes // weighted
	quiet              quietModels
}

// comparedKey is all of a key's values together.
type comparedKey struct {
	choices                int // about how many they are
	received, slowEvidence float64
	everSlow               float64 // the spans received of the values that some model found slow
}

type comparedID struct {
	hash     uint64
	resource bool
}

type compared struct {
	id   comparedID
	pair *span.Pair
	key  *comparedKey
	// These are its spans, weighted by their sampling rates and as received.
	weighted, received outcomes
	// inModels compares them with the others of the same operation and model.
	inModels contrast
	stark    float64 // the sum of starkEvidence over the quiet models

	// ops has its weighted spans in each operation, in the order of their hashes.
	ops   []opSpans
	quiet []quietShare

	// These are of the models that found it slow.
	slowModels, slowEvidence, slowSpans, slowOctaves float64
	durations                                        hist.Histogram
}

type opSpans struct {
	op      uint64
	spans   outcomes
	inModel outcomes // those of the model that is being added
}

// NewComparison returns an empty Comparison.
func NewComparison() *Comparison {
	return &Comparison{
		values: map[comparedID]*compared{}, keys: map[comparedID]*comparedKey{}, ops: map[uint64]outcomes{},
		quiet: quietModels{cells: map[outcome][]*quietCell{}, ops: map[uint64]outcomes{}},
	}
}

// Add adds one model's values, whose rows are given. If only is not nil, the other rows are left out.
func (c *Comparison) Add(r Reader, rows []*span.Row, only *Selection) {
	ops := map[uint64]*outcomes{}
	of := make([]*outcomes, len(rows))
	for i, row := range rows {
		if op := row.Op.Hash; only == nil || only.Wanted(row) {
			ops[op] = cmp.Or(ops[op], new(outcomes))
			of[i] = ops[op]
		}
	}
	takes := func(row int) bool { return row < len(of) && of[row] != nil }
	quiet := IsQuiet(r)
	c.quiet.models += bit(quiet)
	r.Tally(func(row int, status span.Status, p *span.Pair, _ bool, spans float64) {
		if p == nil && takes(row) {
			weight, failed := rows[row].Weight(), bit(status == span.StatusError)
			of[row][failed] += weight * spans
			if c.received[failed], c.sampled = c.received[failed]+spans, c.sampled || weight > 1; quiet && spans > 0 {
				c.quiet.addRow(rows[row], status, spans, only)
			}
		}
	})
	for _, op := range slices.Sorted(maps.Keys(ops)) { // in order, so that sums round alike each time
		c.ops[op], c.weighted = c.ops[op].plus(*ops[op]), c.weighted.plus(*ops[op])
	}
	var slow []Cause
	if t, ok := r.(*Table); ok && only != nil {
		slow = t.causesAmong(rows, *only, !slices.Contains(of, nil))
	} else if !slices.Contains(of, nil) { // a model of version 2 knows slowness only for the whole service
		slow = r.Causes()
	}
	slow = slowRoutes(slices.Clip(slow), r, rows, only)
	earlier := make([]float64, len(slow)) // each one's spans in the models before this
	for i, cause := range slow {
		earlier[i] = c.value(cause.Pair, cause.Resource).count()
	}
	type valueInOp struct {
		*compared
		op uint64
	}
	var seen []valueInOp
	tallyWithRoutes(r, rows, func(row int, status span.Status, p *span.Pair, resource bool, spans float64) {
		if p == nil {
			return
		}
		if v := c.value(p, resource); takes(row) {
			if v.add(rows[row], status, spans) {
				seen = append(seen, valueInOp{v, rows[row].Op.Hash})
			}
			if quiet && spans > 0 {
				v.quiet = c.quiet.addValue(v.quiet, rows[row], status, spans)
			}
		}
	})
	stark := map[*compared]float64{}
	for _, v := range seen {
		i, _ := v.find(v.op)
		o := &v.ops[i]
		others := ops[v.op].minus(o.inModel)
		if v.inModels.add(o.inModel, others); quiet && !c.sampled {
			stark[v.compared] += starkEvidence(o.inModel, others)
		}
		o.inModel = outcomes{}
	}
	for v, evidence := range stark {
		v.stark += min(evidence, mostOfOneModel)
	}
	for i, cause := range slow {
		v := c.value(cause.Pair, cause.Resource)
		spans := v.count() - earlier[i]
		for _, b := range cause.Durations {
			v.durations = v.durations.Add(b.Index, b.Count)
		}
		if v.slowModels++; v.slowModels == 1 {
			v.key.everSlow += v.count()
		}
		v.slowEvidence += cause.Evidence
		v.key.slowEvidence += cause.Evidence
		v.slowSpans += spans
		v.slowOctaves += spans * cause.Octaves
	}
}

// IsQuiet reports whether a model has so few of a service's spans that Comparison.Add asks for their durations.
func IsQuiet(r Reader) bool {
	var all float64
	r.Tally(func(_ int, _ span.Status, p *span.Pair, _ bool, spans float64) {
		if p == nil {
			all += spans
		}
	})
	return all <= quietSpans
}

// add adds some of a value's spans in the latest model. It reports whether they are its first there in their operation.
func (v *compared) add(row *span.Row, status span.Status, spans float64) (first bool) {
	failed := bit(status == span.StatusError)
	v.received[failed] += spans
	if v.key.received += spans; v.slowModels > 0 {
		v.key.everSlow += spans
	}
	i, found := v.find(row.Op.Hash)
	if !found {
		v.ops = slices.Insert(v.ops, i, opSpans{op: row.Op.Hash})
	}
	o, weighted := &v.ops[i], spans*row.Weight()
	first = o.inModel.total() == 0
	v.weighted[failed], o.spans[failed], o.inModel[failed] = v.weighted[failed]+weighted, o.spans[failed]+weighted, o.inModel[failed]+weighted
	return first
}

// find returns where an operation is, or belongs, in v.ops.
func (v *compared) find(op uint64) (int, bool) {
	return slices.BinarySearchFunc(v.ops, op, func(o opSpans, op uint64) int { return cmp.Compare(o.op, op) })
}

// count is its spans that were received.
func (v *compared) count() float64 { return v.received.total() }

func (c *Comparison) value(p *span.Pair, resource bool) *compared {
	v := c.values[comparedID{p.Hash, resource}]
	if v == nil {
		key := comparedID{p.KeyHash, resource}
		c.keys[key] = cmp.Or(c.keys[key], &comparedKey{})
		v = &compared{id: comparedID{p.Hash, resource}, pair: p, key: c.keys[key]}
		c.values[v.id] = v
		v.key.choices += 1 + gatedValues*bit(p.Opaque)
	}
	return v
}

// Slow returns the values that go with long durations, the likeliest cause first.
func (c *Comparison) Slow() []Finding {
	return c.rank(func(c *Comparison, v *compared, f *Finding) float64 {
		slower, slowShare := v.slowOctaves/v.count(), v.slowSpans/v.count()
		partly := slowShare < 0.99
		f.Evidence = v.evidenceOfSlowness()
		if slowShare > 0.02 { // the slowest hundredth of all its spans is among those
			f.P99 = v.durations.Quantile(1 - 0.01/slowShare)
		}
		if octaves, between := c.quiet.slow(v.quiet); between >= leastEvidence && v.mostlyQuiet() {
			if f.Evidence = max(f.Evidence, between); partly {
				slower, partly = octaves, false
			}
		}
		if f.Slowdown = math.Exp2(slower); partly && slowShare > 0 {
			f.SlowShare, f.WhenSlow = slowShare, math.Exp2(v.slowOctaves/v.slowSpans)
		}
		return max(slower, 0.1) // a slow tail barely moves the mean
	})
}

// evidenceOfSlowness adds up that of the models which found a value slow. If those have few of its spans, and
// the key's other values have such bad luck too, it is only the evidence that this one has it more often.
func (v *compared) evidenceOfSlowness() float64 {
	others := v.key.received - v.count()
	if v.slowEvidence == 0 || others < 1 || 3*v.slowSpans >= v.count() {
		return v.slowEvidence
	}
	byLuck := (v.key.slowEvidence - v.slowEvidence) * v.count() / others / v.slowEvidence // a share of its own
	// Luck does not strike a few values again and again, and spare most. Those are slow together.
	spared := v.key.received - v.key.everSlow
	if byLuck < 0.1 || v.slowModels >= 3 && 2*spared > others {
		return v.slowEvidence
	}
	return min(v.slowEvidence, surprise((1-byLuck)*v.slowModels, byLuck*v.slowModels, 1))
}

func (v *compared) mostlyQuiet() bool {
	var spans float64
	for _, s := range v.quiet {
		spans += s.spans
	}
	return 2*spans > v.count()
}

func (c *Comparison) share(v *compared) float64 { return v.weighted.total() / c.weighted.total() }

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
func (c *Comparison) rank(judge func(*Comparison, *compared, *Finding) float64) []Finding {
	type ranked struct {
		Finding
		choices int
	}
	var all []ranked
	for id, v := range c.values {
		var f, before Finding
		effect := judge(c, v, &f)
		if f.Evidence < leastEvidence || v.weighted.total() < 0.5 || v.pair.Opaque {
			continue
		}
		f.Share = c.share(v)
		if c.Baseline != nil && c.Baseline.values[id] != nil {
			// A canary that was bad all along is news when it is rolled out.
			was := c.Baseline.values[id]
			f.Standing = effect < 2*judge(c.Baseline, was, &before) && before.Evidence >= leastEvidence/2 && f.Share < 2*c.Baseline.share(was)
		}
		f.Key, f.Value, f.Resource, f.Symptom = v.pair.Key, Text(v.pair), id.resource, isSymptom(v.pair.Key)
		f.Spans, f.Errors, f.Estimated = uint64(math.Round(v.count())), uint64(math.Round(v.received[1])), c.sampled
		f.ErrorRate, f.UsualErrorRate = v.weighted.rate(), c.usualErrorRate(v, f.New)
		all = append(all, ranked{f, v.key.choices})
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
