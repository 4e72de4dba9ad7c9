package attrs

import (
	"math"
	"slices"

	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// Keys implements values.Reader.
func (t *Table) Keys() (keys []string) {
	for _, d := range t.members {
		keys = append(keys, d.name)
	}
	for _, k := range t.keys[min(len(t.keys), resourceKey+1):] {
		keys = append(keys, k.name)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// spanStatus is StatusUnset for all spans that did not fail.
func (c class) spanStatus() span.Status { return span.StatusError * span.Status(c.status) }

// each calls fn with each value of a key in a class. A shared subset is spread over its classes in proportion.
func (t *Table) each(k, class int, fn func(p *span.Pair, spans float64)) {
	subset := t.subset(&t.keys[k], class)
	share := float64(t.classes[class].count) / float64(subset.total())
	for _, valueCount := range subset {
		if k != resourceKey && valueCount.value != absent {
			fn(t.keys[k].pairs[valueCount.value], share*float64(valueCount.n))
		}
		for m := 0; k == resourceKey && m < len(t.members); m++ {
			if value := t.resources[valueCount.value][m]; value != absent {
				fn(t.members[m].pairs[value], share*float64(valueCount.n))
			}
		}
	}
}

// Counts implements values.Reader. It rounds a share of a pile up, so that no value is missing that the row may have had.
func (t *Table) Counts(row int, key string) (counts []values.Count, exact bool) {
	exact = len(t.keys) > 0
	c, _ := slices.BinarySearchFunc(t.classes, classID{op: int32(row)}, func(c class, id classID) int { return c.compare(id) })
	for ; c < len(t.classes) && int(t.classes[c].op) == row; c++ {
		for k := range t.keys {
			if k != resourceKey && t.keys[k].name != key {
				continue
			}
			var pairs []*span.Pair
			spans := map[*span.Pair]float64{}
			t.each(k, c, func(p *span.Pair, n float64) {
				if p.Key == key && spans[p] == 0 {
					pairs = append(pairs, p)
				}
				spans[p] += n
			})
			for _, p := range pairs {
				counts = append(counts, values.Count{Pair: p, Status: t.classes[c].spanStatus(), Spans: uint64(math.Ceil(spans[p] - 1e-6))})
				exact = exact && !p.Opaque && (len(t.keys[k].own(c)) > 0 || math.Abs(spans[p]-float64(t.classes[c].count)) < 1e-6)
			}
		}
	}
	return counts, exact
}

// Tally implements values.Reader.
func (t *Table) Tally(fn func(row int, status span.Status, pair *span.Pair, resource bool, spans float64)) {
	for c, class := range t.classes {
		fn(int(class.op), class.spanStatus(), nil, false, float64(class.count))
		for k := range t.keys {
			t.each(k, c, func(p *span.Pair, n float64) { fn(int(class.op), class.spanStatus(), p, k == resourceKey, n) })
		}
	}
}

// Causes implements values.Reader.
func (t *Table) Causes() (causes []values.Cause) {
	for k, key := range t.keys {
		for _, c := range key.causes {
			if c.evidence == 0 || len(c.values) > 1 {
				continue
			}
			d := &key.domain
			if k == resourceKey {
				d = &t.members[c.member]
			}
			out := values.Cause{Pair: d.pairs[c.values[0]], Resource: k == resourceKey, Octaves: float64(c.slowdown) / 16, Evidence: float64(c.evidence)}
			for _, q := range c.quotas {
				out.Durations = out.Durations.Add(hist.Index(hist.Exponential(cellScale).Value(q.cell>>cellBits)), uint64(q.n))
			}
			causes = append(causes, out)
		}
	}
	return causes
}
