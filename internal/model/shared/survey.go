package shared

import (
	"cmp"
	"slices"
)

// Hint helps to code a key's values.
type Hint struct {
	Key
	// Given is an earlier key that nearly always decides it, as a tenant does its plan, or else Resources.
	Given Key
}

// Survey returns hints for the keys at the tops of some pieces, given the changes of each. Those with more values come first.
func Survey(pieces [][]Change) (hints []Hint) {
	columns, distinct := map[Key][]Value{}, map[Key]int{}
	for i, changes := range pieces {
		for _, c := range changes {
			if c.Place > 0 || c.Key == Resources || columns[c.Key] == nil && len(columns) == MaxKeys/2 {
				continue
			}
			if columns[c.Key] == nil {
				columns[c.Key], hints = make([]Value, len(pieces)), append(hints, Hint{Key: c.Key})
			}
			columns[c.Key][i] = c.Value
		}
	}
	for key, values := range columns {
		distinct[key] = len(slices.Compact(slices.DeleteFunc(slices.Sorted(slices.Values(values)), func(v Value) bool { return v == 0 })))<<16 + uses(values)
	}
	slices.SortFunc(hints, func(a, b Hint) int { return cmp.Or(distinct[b.Key]-distinct[a.Key], cmp.Compare(a.Key, b.Key)) })
	for i := range hints {
		values := columns[hints[i].Key]
		most := uses(values) / 4
		for _, earlier := range hints[:i] {
			if score := predicts(columns[earlier.Key], values); score > most {
				hints[i].Given, most = earlier.Key, score
			}
		}
	}
	return hints
}

func uses(values []Value) (n int) {
	for _, v := range values {
		n += int(min(v, 1))
	}
	return n
}

// predicts returns how much more often than not a value is the last that came with its given one.
func predicts(given, values []Value) (score int) {
	last := map[Value]Value{}
	for i, v := range values {
		if v == 0 || given[i] == 0 {
			continue
		}
		if before, ok := last[given[i]]; before == v {
			score++
		} else if ok {
			score--
		}
		last[given[i]] = v
	}
	return score
}
