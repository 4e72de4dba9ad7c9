package values

import (
	"math"
	"math/bits"

	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// A model says how much slower a cause's spans were over its whole service. A page about one operation needs
// to know how much slower they were there, if at all. The table counts each cause's spans by class and band of
// duration, and the rows' own histograms say how long the spans of a band took.

// Selection is some of a service's rows.
type Selection struct {
	Wanted func(*span.Row) bool
	// Durations returns the histogram of a row's spans with one status, and Elsewhere that of its spans in the model's other windows.
	Durations, Elsewhere func(*span.Row, span.Status) hist.Histogram
}

// moments is a number of spans, and the sums of their durations in octaves and of the squares of those.
type moments struct{ n, sum, squares float64 }

func (m *moments) add(n, mean, meanSquare float64) {
	m.n, m.sum, m.squares = m.n+n, m.sum+n*mean, m.squares+n*meanSquare
}

// slowerThan compares some spans with all of a set that they are part of.
func (m *moments) slowerThan(all moments) score {
	if m.n <= 0 || m.n >= all.n {
		return score{}
	}
	mean, weight := all.sum/all.n, m.n*(all.n-m.n)/all.n
	return score{m.sum - m.n*mean, weight * max(all.squares/all.n-mean*mean, 0), weight}
}

// stratum is the selected spans of one operation and status: all of them, and those with each cause.
type stratum struct {
	all   moments
	with  [maxCauses]moments
	other *stratum // in the model's other windows, if any
}

// sample is the selected spans of some classes.
type sample struct {
	strata    []*stratum
	places    map[outcome]*stratum
	durations [maxCauses]hist.Histogram
	spans     float64
}

func (t *Table) sampleOf(classes []Class, rows []*span.Row, wanted func(*span.Row) bool, durations func(*span.Row, span.Status) hist.Histogram) *sample {
	s := &sample{places: map[outcome]*stratum{}}
	for i := range classes {
		c := &classes[i]
		if c.row >= len(rows) || !wanted(rows[c.row]) {
			continue
		}
		k, all := outcome{rows[c.row].Op.Hash, c.status}, durations(rows[c.row], c.status)
		if s.spans += float64(c.spans()); s.places[k] == nil {
			s.places[k] = &stratum{}
			s.strata = append(s.strata, s.places[k])
		}
		for band, b := range c.bands {
			within := c.within(band, all)
			if len(within) == 0 {
				continue
			}
			mean, meanSquare := octavesOf(within)
			s.places[k].all.add(float64(b.n), mean, meanSquare)
			for cause, n := range t.withCauses(c, band) {
				if n > 0 {
					s.places[k].with[cause].add(float64(n), mean, meanSquare)
					s.durations[cause] = s.durations[cause].Merge(scaled(within, uint64(n)))
				}
			}
		}
	}
	return s
}

// judge returns the ith cause as a sample shows it, or nil if its spans are not slower there. Where they have none
// to be compared with, as when only one tenant's were late, those of the other windows serve.
func (t *Table) judge(s *sample, i int) *Cause {
	var slower score
	for _, st := range s.strata {
		n, all := st.with[i].n, st.all
		if o := st.other; n == all.n && o != nil {
			all = moments{n + o.all.n - o.with[i].n, all.sum + o.all.sum - o.with[i].sum, all.squares + o.all.squares - o.with[i].squares}
		}
		slower.add(st.with[i].slowerThan(all))
	}
	const leastOctaves = 0.14 // as for a resource's value at the edge
	c, evidence := &t.causes[i], surprise(slower.excess, slower.variance, 0.5)
	if evidence <= 0 || slower.excess < leastOctaves*slower.weight {
		return nil
	}
	return &Cause{
		Pair: t.pairs[c.pairs[0]], Resource: t.keyOf(c.pairs[0]).column == resourceColumn,
		Octaves: slower.excess / slower.weight, Durations: s.durations[i],
		// The edge's figure allows for the spans of one trace sharing their luck.
		Evidence: min(evidence, float64(c.evidence)),
	}
}

// causesAmong is Causes for the table's own windows, and for the selected rows alone unless those are all.
// It leaves out a cause whose spans are not slower there.
func (t *Table) causesAmong(rows []*span.Row, s Selection, allRows bool) (causes []Cause) {
	whole := t.Causes()
	if len(whole) == 0 || allRows && len(t.others) == 0 {
		return whole
	}
	here, there := t.sampleOf(t.classes, rows, s.Wanted, s.Durations), t.sampleOf(t.others, rows, s.Wanted, s.Elsewhere)
	for k, st := range here.places {
		if st.other = there.places[k]; st.other != nil {
			st.other.other = st
		}
	}
	for i := range t.causes {
		if !t.causes[i].reported() {
			continue
		}
		// The edge also weighed tails and server spans, so its verdict stands where the other windows cannot have made it.
		switch found := t.judge(here, i); {
		case allRows && found != nil && here.spans >= 10*there.spans,
			allRows && found == nil && here.spans >= there.spans && t.judge(there, i) == nil:
			causes = append(causes, whole[0])
		case found != nil:
			causes = append(causes, *found)
		}
		whole = whole[1:]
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
		for p, subset := range f.subsets {
			switch {
			case f.quotas != nil:
				add(subset.causes, f.band(band)[p])
			case len(f.subsets) == 1:
				add(subset.causes, c.bands[band].n)
			default: // the class has one band
				add(subset.causes, subset.spans)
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
