package prom

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"tracefold/internal/span/hist"
)

const perOctave = 1 << hist.Scale

// bucketValues is hist.Value of every bucket, in nanoseconds.
var bucketValues = func() (values [hist.FineBuckets]float64) {
	for i := range values {
		values[i] = float64(hist.Value(uint16(i)))
	}
	return values
}()

// spread is a histogram in the buckets of package hist, from first on.
type spread struct {
	first  int
	counts []float64
}

// add returns the bytes by which s grew.
func (s *spread) add(first int, counts []int64, scale float64) (grown int) {
	if s.counts == nil {
		s.first = first
	}
	if lo, hi := min(s.first, first), max(s.first+len(s.counts), first+len(counts)); hi-lo > len(s.counts) {
		wider := make([]float64, hi-lo)
		copy(wider[s.first-lo:], s.counts)
		s.first, s.counts, grown = lo, wider, 8*(len(wider)-len(s.counts))
	}
	into := s.counts[first-s.first:]
	for i, n := range counts {
		into[i] += scale * float64(n)
	}
	return grown
}

// quantile is the nearest-rank quantile in nanoseconds, or NaN if s is empty.
func (s *spread) quantile(q float64) float64 {
	var count, seen float64
	for _, n := range s.counts {
		count += n
	}
	for i, n := range s.counts {
		if seen += n; n > 0 && seen >= q*count*belowTies {
			return bucketValues[s.first+i]
		}
	}
	return math.NaN()
}

// native returns s in a unit. A unit is not a power of two nanoseconds, so its buckets are up to 0.7% off ours,
// and each of ours goes to the nearest. Next to a cut, that is the nearest which lies wholly on the same side.
func (s *spread) native(unit time.Duration, cuts []float64) *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{Schema: hist.Scale}
	first, shift := 0, 2*perOctave-1+nativeShift(unit)
	for i, n := range s.counts {
		value := bucketValues[s.first+i] / float64(unit)
		h.Count += n
		h.Sum += n * bucketValues[s.first+i] / float64(unit)
		if s.first+i == 0 {
			h.ZeroCount = n
			continue
		}
		index := int(hist.Whole(uint16(s.first+i))) - shift
		for _, cut := range cuts {
			if at := perOctave * math.Log2(cut); value <= cut {
				index = min(index, int(math.Floor(at)))
			} else {
				index = max(index, int(math.Ceil(at))+1)
			}
		}
		if h.PositiveBuckets == nil {
			first = index
		}
		for index-first >= len(h.PositiveBuckets) {
			h.PositiveBuckets = append(h.PositiveBuckets, 0)
		}
		h.PositiveBuckets[len(h.PositiveBuckets)-1] += n
	}
	if h.PositiveBuckets != nil {
		h.PositiveSpans = []histogram.Span{{Offset: int32(first), Length: uint32(len(h.PositiveBuckets))}}
	}
	return h
}

// bound is the upper bound of a classic bucket.
type bound struct {
	label   string
	limit   float64
	buckets int // of ours, that are within it
}

// Every classic histogram has the same bounds, or they could not be added up: 0,
// 16 to the octave from 64 ns to 4.9 hours, and infinity. A fine one has 32, not rounded to whole nanoseconds.
var classicBounds, fineBounds = fixedBounds(false), fixedBounds(true)

func fixedBounds(fine bool) map[time.Duration][]bound {
	return map[time.Duration][]bound{time.Second: boundsIn(time.Second, fine), time.Millisecond: boundsIn(time.Millisecond, fine)}
}

func boundsIn(unit time.Duration, fine bool) []bound {
	bounds := []bound{{"0", 0, 1}}
	grid := hist.Exponential(hist.Scale - 1)
	if fine {
		grid = hist.Exponential(hist.Scale)
	}
	for b := grid.Of(1 << 6); b <= grid.Of(1<<44); b++ {
		_, hi := grid.Bounds(b)
		limit := float64(hi) / float64(unit)
		if fine {
			limit = math.Exp2(float64(b+1)/perOctave-2) / float64(unit)
		}
		bounds = append(bounds, bound{strconv.FormatFloat(limit, 'g', -1, 64), limit, int(hist.Index(hi)) + 1})
	}
	return append(bounds, bound{"+Inf", math.Inf(1), hist.FineBuckets})
}

var number = regexp.MustCompile(`\+?Inf|[0-9.]+(e[+-]?[0-9]+)?`)

var unescape = strings.NewReplacer(`\`, "", "[", "", "]", "")

// bounds returns those that a selector wants, in rising order: the fixed ones, its cuts, and any that
// it names. One that it spells in two ways, as in le=~"1|1.0", is still one bucket.
func (s *selector) bounds(m *metric) []bound {
	if s.fine {
		return fineBounds[m.unit]
	}
	bounds := slices.Clone(classicBounds[m.unit])
	add := func(label string, limit float64) {
		within := sort.Search(len(bucketValues), func(i int) bool { return bucketValues[i]/float64(m.unit) > limit })
		bounds = append(bounds, bound{label, limit, within})
	}
	for _, matcher := range s.matchers {
		if matcher.Name != labelBound {
			continue
		}
		for _, label := range append(matcher.SetMatches(), number.FindAllString(unescape.Replace(matcher.Value), -1)...) {
			if limit, err := strconv.ParseFloat(label, 64); err == nil {
				add(label, limit)
			}
		}
	}
	for _, cut := range s.cuts {
		add(strconv.FormatFloat(cut, 'g', -1, 64), cut)
	}
	bounds = slices.DeleteFunc(bounds, func(b bound) bool { return !s.matchers.allow(labelBound, b.label) })
	slices.SortStableFunc(bounds, func(a, b bound) int { return cmp.Compare(a.limit, b.limit) })
	return slices.CompactFunc(bounds, func(a, b bound) bool { return a.limit == b.limit })
}

// boundGroups returns the bounds that are added up into each series of a classic histogram.
func (s *selector) boundGroups(m *metric) [][]bound {
	if m.measure != classic || s.quantile != nil {
		return nil
	}
	bounds, size := s.bounds(m), 1
	if !s.keeps(labelBound) {
		size = max(len(bounds), 1)
	}
	return slices.Collect(slices.Chunk(bounds, size))
}

// output turns cells into the series that the engine asked for.
func (t *table) output(b *labels.Builder, g *grid, cells []cell) ([]promql.Series, error) {
	switch {
	case t.s.quantile != nil:
		for i := range cells {
			cells[i].value = cells[i].spread.quantile(*t.s.quantile) / float64(t.m.unit)
		}
	case t.m.measure == native:
		return t.native(b.Labels(), g, cells)
	case t.m.measure == classic:
		return t.classic(b, g, cells), nil
	}
	return []promql.Series{g.floats(b.Labels(), func(slot int) (float64, bool) { return cells[slot].value, cells[slot].exists })}, nil
}

func (t *table) native(l labels.Labels, g *grid, cells []cell) ([]promql.Series, error) {
	series, bytes := promql.Series{Metric: l}, 0
	var h *histogram.FloatHistogram
	for i, at := range g.times {
		c := &cells[g.slot[i]]
		if !c.exists {
			continue
		}
		if i == 0 || g.slot[i] != g.slot[i-1] {
			h = c.spread.native(t.m.unit, t.s.cuts)
			if t.s.mode != total {
				h.CounterResetHint = histogram.GaugeType
			}
		}
		series.Histograms, bytes = append(series.Histograms, promql.HPoint{T: at, H: h}), bytes+h.Size()
	}
	return []promql.Series{series}, t.Take(int64(bytes))
}

func (t *table) classic(b *labels.Builder, g *grid, cells []cell) (all []promql.Series) {
	for _, c := range cells {
		for i := 1; i < len(c.spread.counts); i++ {
			c.spread.counts[i] += c.spread.counts[i-1]
		}
	}
	for _, group := range t.bounds {
		all = append(all, g.floats(b.Set(labelBound, group[0].label).Labels(), func(slot int) (v float64, exists bool) {
			cumulative := cells[slot].spread
			for _, le := range group {
				if n := min(le.buckets-cumulative.first, len(cumulative.counts)); n > 0 {
					v += cumulative.counts[n-1]
				}
			}
			return v, cells[slot].exists
		}))
	}
	return all
}
