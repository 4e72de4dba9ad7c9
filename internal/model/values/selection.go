package values

import (
	"math"
	"math/bits"

	"tracefold/internal/model/hist"
	"tracefold/internal/span"
)

// A model says how much slower a cause's spans were over its whole service. A page about one operation needs
// to know how much slower they were there, if at all. The table counts each cause's spans by class and band of
// duration, and the rows' own histograms say how long the spans of a band took.

// Selection is some of a service's rows.
type Selection struct {
	Wanted func(*span.Row) bool
	// Durations returns the histogram of a row's spans with one status.
	Durations func(*span.Row, span.Status) hist.Histogram
}

// moments is a number of spans, and the sums of their durations in octaves and of the squares of those.
type moments struct{ n, sum, squares float64 }

func (m *moments) add(n, mean, meanSquare float64) {
	m.n, m.sum, m.squares = m.n+n, m.sum+n*mean, m.squares+n*meanSquare
}

// stratum is the selected spans of one operation and status: all of them, and those with each cause.
type stratum struct {
	all  moments
	with [maxCauses]moments
}

// causesAmong is Causes for the selected rows alone. It leaves out a cause whose spans are not slower there.
func (t *Table) causesAmong(rows []*span.Row, s Selection) (causes []Cause) {
	type key struct {
		op     uint64
		status span.Status
	}
	var strata []*stratum
	var durations [maxCauses]hist.Histogram
	places := map[key]*stratum{}
	for i := range t.classes {
		c := &t.classes[i]
		if c.row >= len(rows) || !s.Wanted(rows[c.row]) {
			continue
		}
		k, all := key{rows[c.row].Op.Hash, c.status}, s.Durations(rows[c.row], c.status)
		if places[k] == nil {
			places[k] = &stratum{}
			strata = append(strata, places[k])
		}
		for band, b := range c.bands {
			within := c.within(band, all)
			if len(within) == 0 {
				continue
			}
			mean, meanSquare := octavesOf(within)
			places[k].all.add(float64(b.n), mean, meanSquare)
			for cause, n := range t.withCauses(c, band) {
				if n > 0 {
					places[k].with[cause].add(float64(n), mean, meanSquare)
					durations[cause] = durations[cause].Merge(scaled(within, uint64(n)))
				}
			}
		}
	}
	for i, c := range t.causes {
		var slower score
		for _, st := range strata {
			if n, all := st.with[i].n, st.all; n > 0 && n < all.n {
				mean, weight := all.sum/all.n, n*(all.n-n)/all.n
				slower.add(score{st.with[i].sum - n*mean, weight * max(all.squares/all.n-mean*mean, 0), weight})
			}
		}
		const leastOctaves = 0.14 // as for a resource's value at the edge
		if evidence := surprise(slower.excess, slower.variance, 0.5); c.reported() && evidence > 0 && slower.excess >= leastOctaves*slower.weight {
			causes = append(causes, Cause{
				Pair: t.pairs[c.pairs[0]], Resource: t.keyOf(c.pairs[0]).column == resourceColumn,
				Octaves: slower.excess / slower.weight, Durations: durations[i],
				// The edge's figure allows for the spans of one trace sharing their luck.
				Evidence: min(evidence, float64(c.evidence)),
			})
		}
	}
	return causes
}

// withCauses returns how many spans of a band have each cause.
func (t *Table) withCauses(c *Class, band int) (spans [maxCauses]uint32) {
	add := func(causes uint16, n uint32) {
		for ; causes != 0; causes &= causes - 1 {
			spans[bits.TrailingZeros16(causes)] += n
		}
	}
	for _, f := range c.fixed {
		add(t.columns[f.column].causes[f.value], c.bands[band].n)
	}
	for i := range c.factors {
		f := &c.factors[i]
		for p, pile := range f.piles {
			switch {
			case f.quotas != nil:
				add(pile.causes, f.band(band)[p])
			case len(f.piles) == 1:
				add(pile.causes, c.bands[band].n)
			default: // the class has one band
				add(pile.causes, pile.spans)
			}
		}
	}
	return spans
}

// within returns the part of a histogram that lies in a band.
func (c *Class) within(band int, h hist.Histogram) (part hist.Histogram) {
	for _, b := range h {
		if at := grid.Of(hist.Value(b.Index)); at >= c.bands[band].from && (band+1 == len(c.bands) || at < c.bands[band+1].from) {
			part = append(part, b)
		}
	}
	return part
}

func octavesOf(h hist.Histogram) (mean, meanSquare float64) {
	var m moments
	for _, b := range h {
		x := math.Log2(float64(hist.Value(b.Index)) + 1)
		m.add(float64(b.Count), x, x*x)
	}
	return m.sum / m.n, m.squares / m.n
}

// scaled returns a histogram of n spans that are spread as h's are.
func scaled(h hist.Histogram, n uint64) (part hist.Histogram) {
	var seen uint64
	for total, i := h.Count(), 0; i < len(h); i++ {
		if count := (seen+h[i].Count)*n/total - seen*n/total; count > 0 {
			part = append(part, hist.Bucket{Index: h[i].Index, Count: count})
		}
		seen += h[i].Count
	}
	return part
}
