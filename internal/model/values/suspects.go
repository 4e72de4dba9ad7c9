package values

import (
	"cmp"
	"slices"

	"tracefold/internal/span"
)

// Suspect is a value whose spans failed more often in one model than their operations explain.
// One model is little evidence. It only tells which values are worth following through many.
type Suspect struct {
	Key, Value    string
	Spans, Errors uint64
}

const (
	// A suspect has suspectEvidence, in nats, from at least suspectErrors failures.
	suspectEvidence, suspectErrors = 3, 2
	// maxSuspects is the most of a service, and maxKeySuspects of one key.
	maxSuspects, maxKeySuspects = 6, 2
)

// Suspects returns the likeliest suspects among the requests that a service serves, or among all its spans if it serves none.
func (t *Table) Suspects(rows []*span.Row) (found []Suspect) {
	serves := slices.ContainsFunc(rows, func(row *span.Row) bool { return row.Op.Kind.Serves() })
	var classes []*Class
	var all outcomes
	ops := map[uint64]outcomes{}
	for i := range t.classes {
		if c := &t.classes[i]; c.row < len(rows) && rows[c.row].Op.Kind.Serves() == serves {
			op, failed := ops[rows[c.row].Op.Hash], bit(c.status == span.StatusError)
			op[failed], all[failed] = op[failed]+float64(c.spans()), all[failed]+float64(c.spans())
			classes, ops[rows[c.row].Op.Hash] = append(classes, c), op
		}
	}
	if all[1] < suspectErrors {
		return nil
	}
	type count struct {
		pair                                        *span.Pair
		choices                                     int // of its key
		spans, errors, expected, variance, evidence float64
	}
	counts, routes := make([]count, len(t.pairs)), map[uint64]int{}
	for _, k := range t.keys {
		for p := k.first; p < k.end; p++ {
			if counts[p] = (count{pair: t.pairs[p], choices: int(k.end - k.first)}); t.pairs[p].Key == span.DimRoute && k.column != resourceColumn {
				routes[t.pairs[p].Hash] = int(p)
			}
		}
	}
	for _, c := range classes {
		op, failed := ops[rows[c.row].Op.Hash], float64(bit(c.status == span.StatusError))
		rate := op[1] / (op[0] + op[1])
		add := func(v *count, n float64) {
			v.spans, v.errors, v.expected, v.variance = v.spans+n, v.errors+n*failed, v.expected+n*rate, v.variance+n*rate*(1-rate)
		}
		route := -1 // as in tallyWithRoutes
		if p := routeOf(rows[c.row]); p != nil {
			var known bool
			if route, known = routes[p.Hash]; !known {
				route, routes[p.Hash], counts = len(counts), len(counts), append(counts, count{pair: p})
			}
			add(&counts[route], float64(c.spans()))
		}
		c.each(func(column int, value, spans uint32) {
			for _, p := range t.columns[column].values[value] {
				if int(p) != route {
					add(&counts[p], float64(spans))
				}
			}
		})
	}
	for _, route := range routes {
		counts[route].choices = max(counts[route].choices, len(routes))
	}
	counts = slices.DeleteFunc(counts, func(v count) bool {
		return v.errors < suspectErrors || 2*v.spans >= all[0]+all[1] || v.pair.Opaque || isSymptom(v.pair.Key)
	})
	for i, v := range counts {
		counts[i].evidence = surprise(v.errors-v.expected, v.variance, 1)
	}
	// Of two values that mark the same spans, the broader key is the likelier cause.
	slices.SortStableFunc(counts, func(a, b count) int {
		return cmp.Or(cmp.Compare(float32(b.evidence), float32(a.evidence)), a.choices-b.choices)
	})
	taken := map[string]int{}
	for _, v := range counts {
		if p := v.pair; v.evidence >= suspectEvidence && len(found) < maxSuspects && taken[p.Key] < maxKeySuspects {
			found = append(found, Suspect{p.Key, Text(p), uint64(v.spans), uint64(v.errors)})
			taken[p.Key]++
		}
	}
	return found
}
