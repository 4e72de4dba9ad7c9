package coverage

import (
	"cmp"
	"slices"
	"sort"
)

// Range is the bytes [From, To) of a segment. For a file of records that were set aside, it is partitions in place of bytes.
type Range struct {
	Segment string `json:"segment"`
	From    int64  `json:"from"`
	To      int64  `json:"to"`
}

// Ranges is a set of bytes. Its ranges are in order, and none is empty or touches another.
type Ranges []Range

// Union returns the bytes that are in any of some ranges.
func Union(lists ...[]Range) (set Ranges) {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b Range) int { return cmp.Or(cmp.Compare(a.Segment, b.Segment), cmp.Compare(a.From, b.From)) })
	for _, r := range all {
		if n := len(set) - 1; n >= 0 && set[n].Segment == r.Segment && r.From <= set[n].To {
			set[n].To = max(set[n].To, r.To)
		} else if r.From < r.To {
			set = append(set, r)
		}
	}
	return set
}

// Touching returns the ranges of s that have any byte of r.
func (s Ranges) Touching(r Range) Ranges {
	s = s[sort.Search(len(s), func(i int) bool { return s[i].Segment > r.Segment || s[i].Segment == r.Segment && s[i].To > r.From }):]
	return s[:sort.Search(len(s), func(i int) bool { return s[i].Segment > r.Segment || s[i].From >= r.To })]
}

// Overlaps reports whether some byte is in both sets.
func (s Ranges) Overlaps(other Ranges) bool {
	return slices.ContainsFunc(other, func(r Range) bool { return len(s.Touching(r)) > 0 })
}

// Without returns the bytes of s that another set lacks.
func (s Ranges) Without(other Ranges) (rest Ranges) {
	for _, r := range s {
		for _, cut := range other.Touching(r) {
			if r.From < cut.From {
				rest = append(rest, Range{r.Segment, r.From, cut.From})
			}
			r.From = cut.To
		}
		if r.From < r.To {
			rest = append(rest, r)
		}
	}
	return rest
}

// Within returns the bytes that are in both sets.
func (s Ranges) Within(other Ranges) Ranges { return s.Without(s.Without(other)) }

// Contains reports whether s has every byte of another set.
func (s Ranges) Contains(other Ranges) bool { return len(other.Without(s)) == 0 }

// Bridged returns s with those of its gaps filled that lie within another set.
func (s Ranges) Bridged(over Ranges) Ranges {
	var gaps []Range
	for i := 1; i < len(s); i++ {
		if gap := (Range{s[i].Segment, s[i-1].To, s[i].From}); s[i-1].Segment == gap.Segment && over.Contains(Ranges{gap}) {
			gaps = append(gaps, gap)
		}
	}
	return Union(s, gaps)
}
