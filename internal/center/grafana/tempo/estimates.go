package tempo

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span/hist"
	"tracefold/internal/span/search"
	"tracefold/internal/span/search/traceql"
)

// deviations is how many standard deviations a bound is from its estimate, for 95 times in 100.
// journal/counting-in-rings.md has the shares that were measured.
const deviations = 1.96

// keyBound is the label of the series that have the bounds of an estimate.
const keyBound = "tracefold.bound"

// estimate is some spans that the rings counted, of which they may have read only a sample.
type estimate struct {
	spans, variance, seen float64
	durations             map[uint16]float64
	// clump is how many unread spans a request of the sample typically stands for. It tells how many may lie where the sample had none.
	clump float64
}

// point names an estimate of a group. Only histograms have buckets here.
type point struct {
	step   int
	bucket uint16
}

func (g *group) addCell(region string, cell search.Cell, durations search.Durations) {
	e := g.estimateAt(point{cell.Step, cell.Bucket})
	spans := max(cell.Spans, float64(cell.Seen)) // spans that were sent again have negative weights
	e.spans, e.variance, e.seen = e.spans+spans, e.variance+cell.Variance, e.seen+float64(cell.Seen)
	g.counts[region] += uint64(math.Round(spans))
	if durations == search.InHistogram {
		for bucket, n := range cell.Durations {
			e.durations[bucket] += max(n, 1)
		}
	}
}

func (g *group) estimateAt(p point) *estimate {
	if g.estimates == nil {
		g.estimates = map[point]*estimate{}
	}
	if g.estimates[p] == nil {
		g.estimates[p] = &estimate{durations: map[uint16]float64{}}
	}
	return g.estimates[p]
}

// share returns the least that was read of a region, or if that is empty, of any.
func (c *ringCount) share(region string) float64 {
	if share, ok := c.shares[region]; ok {
		return share
	}
	return slices.Min(slices.AppendSeq([]float64{1}, maps.Values(c.shares)))
}

// settleEstimates turns the estimates into sums, once every region's are in.
func (m *metricsQuery) settleEstimates() error {
	c := m.rings
	if c.share("") < 1 && c.count.Durations == search.InHistogram && m.Function != traceql.Quantile {
		return fmt.Errorf("%w: there are too many spans to read them all, and a sample cannot bound %s, since one span may decide it; "+
			"ask for a shorter range or one service, or use quantile_over_time", query.ErrLimit, m.Function)
	}
	for region, share := range c.shares {
		if share < 1 { // a step of which the sample has nothing is not known to be empty
			c.doubted = append(c.doubted, m.wholeRange(region))
		}
	}
	for _, g := range m.groups {
		m.settle(g)
	}
	return nil
}

func (m *metricsQuery) settle(g *group) {
	share, scale := m.rings.share(g.region), 1.0
	if share < 1 {
		scale = 64 // so that rounding moves no quantile
	}
	var all estimate
	for _, e := range g.estimates {
		all.spans, all.variance = all.spans+e.spans, all.variance+e.variance
	}
	for p, e := range g.estimates {
		e.clump = max(e.variance/e.spans, all.variance/all.spans, 1/share-1)
		v := sums.Value{Count: uint64(math.Round(e.spans))}
		if m.Function == traceql.Histogram {
			v.Durations = v.Durations.Add(p.bucket, v.Count)
		}
		for _, bucket := range slices.Sorted(maps.Keys(e.durations)) {
			v.Durations = append(v.Durations, hist.Bucket{Index: bucket, Count: uint64(math.Round(e.durations[bucket] * scale))})
		}
		g.add(p.step, v)
	}
}

// counts returns the bounds of the number of spans. The upper is that of a score interval, as a sample that is low also has a low variance.
func (e *estimate) counts() (low, high float64) {
	shift := deviations * deviations * e.clump / 2
	spread := deviations * math.Sqrt(max(e.variance, e.clump*e.spans))
	return math.Floor(max(e.seen, e.spans-spread)), math.Ceil(e.spans + shift + math.Hypot(spread, shift))
}

// ranks returns the bounds of the share of all spans that are below a quantile of the sample. All spans of a request count as one draw,
// since they may be alike. The second is 1 or more if the sample is too small to bound the quantile, and the first may be below 0.
func (e *estimate) ranks(q float64) (low, high float64) {
	perDraw := deviations * deviations * e.clump / e.spans
	spread := math.Sqrt(perDraw * q * (1 - q))
	return q - spread - perDraw*q/2, q + spread + perDraw*(1-q)/2
}

// bounds returns those of one point of a series. The upper is infinite if there is none.
func (m *metricsQuery) bounds(s *series, at int) (low, high float64) {
	p := point{step: at}
	if m.Function == traceql.Histogram {
		p.bucket = hist.Index(int64(min(math.Round(s.part*1e9), math.Nextafter(math.MaxInt64, 0))))
	}
	e := s.group.estimates[p]
	if m.Function != traceql.Quantile {
		if low, high = e.counts(); m.Function == traceql.Rate {
			seconds := m.steps[at].end.Sub(m.steps[at].start).Seconds()
			return low / seconds, high / seconds
		}
		return low, high
	}
	slack, durations := 1+hist.Width(hist.Scale), s.group.sums[at].Durations
	below, above := e.ranks(s.part)
	if high = math.Inf(1); above < 1 {
		high = time.Duration(durations.Quantile(above)).Seconds() * slack
	}
	if below > 0 {
		low = time.Duration(durations.Quantile(below)).Seconds() / slack
	}
	return low, high
}

// estimated reports whether some of the answer is from a sample.
func (m *metricsQuery) estimated() bool { return m.rings != nil && m.rings.share("") < 1 }

// withBounds returns the sentence that says how good an answer's estimates are, and its series with their bounds if the query asks for those.
func (m *metricsQuery) withBounds(all []*series) (_ []*series, sentence string) {
	var offs []float64
	for _, s := range all {
		if m.rings.share(s.group.region) == 1 {
			continue
		}
		lows, highs := *s, *s
		lows.Labels, lows.Samples = append(slices.Clip(s.Labels), textPair(keyBound, "low")), []sample{}
		highs.Labels, highs.Samples = append(slices.Clip(s.Labels), textPair(keyBound, "high")), []sample{}
		for i, p := range s.Samples {
			low, high := m.bounds(s, s.steps[i])
			lows.Samples = append(lows.Samples, sample{p.Milliseconds, low})
			if offs = append(offs, max(high-p.Value, p.Value-low)/max(p.Value, math.SmallestNonzeroFloat64)); !math.IsInf(high, 1) {
				highs.Samples = append(highs.Samples, sample{p.Milliseconds, high})
			}
		}
		if m.Bounds {
			all = append(all, &lows, &highs)
		}
	}
	var read []string
	for _, region := range slices.Sorted(maps.Keys(m.rings.shares)) {
		if share := m.rings.shares[region]; share < 1 {
			read = append(read, fmt.Sprintf("%.2g%% in %s", 100*share, region))
		}
	}
	sentence = "these are estimates from a sample of the requests, so rare values may be missing"
	if slices.Sort(offs); len(offs) > 0 {
		sentence += fmt.Sprintf("; 95 times in 100, the true value is %s for half of the points, and %s for the least certain (add with(bounds=true) to see each)",
			within(offs[len(offs)/2]), within(offs[len(offs)-1]))
	}
	return all, sentence + "; the sample is " + strings.Join(read, ", ")
}

func within(share float64) string {
	if math.IsInf(share, 1) {
		return "not bounded"
	}
	return fmt.Sprintf("within %.0f%%", math.Ceil(100*share))
}
