package tempo

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"tracefold/internal/span/search"
)

// comparedLabels is how many labels a group of a comparison has: its side, its attribute and its value.
const comparedLabels = 3

// keySide is the label in which Tempo's API has the side of a comparison.
const keySide = "__meta_type"

func comparedPairs(side, attribute string, value search.Label) []keyValue {
	return []keyValue{textPair(keySide, side), pair(attribute, valueOf(value))}
}

// keepCompared leaves each attribute the values that are most common on either side, and adds each side's total of the spans that have it.
// A value that is kept has its count on both sides, so one that is not shown on a side had no span there.
func (m *metricsQuery) keepCompared(wide []string) {
	bySide := map[[2]string][]*group{}
	for _, key := range slices.Sorted(maps.Keys(m.groups)) {
		g := m.groups[key]
		bySide[[2]string(g.values)] = append(bySide[[2]string(g.values)], g)
	}
	kept := map[[2]string]bool{}
	for _, groups := range bySide {
		slices.SortStableFunc(groups, func(a, b *group) int { return cmp.Compare(b.sums[0].Count, a.sums[0].Count) })
		for _, g := range groups[:min(len(groups), m.Compare.Top)] {
			kept[[2]string(g.values[1:])] = true
		}
	}
	maps.DeleteFunc(m.groups, func(_ string, g *group) bool { return !kept[[2]string(g.values[1:])] })
	for key, groups := range bySide {
		side := key[0] + "_total"
		total := m.existing(&group{values: []string{side, key[1], ""}, labels: comparedPairs(side, key[1], "")})
		sum, deviation := total.estimateAt(point{}), 0.0
		for _, g := range groups { // the values share requests, so their errors may all go one way
			e := g.estimates[point{}]
			sum.spans, sum.seen, deviation = sum.spans+e.spans, sum.seen+e.seen, deviation+math.Sqrt(e.variance)
		}
		sum.variance = deviation * deviation
		m.settle(total)
	}
	if len(wide) > 0 {
		m.aside = fmt.Sprintf("these attributes have too many values to compare: %.1000s", strings.Join(wide, ", "))
	}
}
