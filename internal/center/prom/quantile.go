package prom

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// A quantile that cannot be folded into a read is left to the engine, which interpolates within a bucket.
// So it is given our own buckets, and its answer only chooses one. The value is that bucket's middle.

var (
	// belowTies moves a rank down by more than rounding errors, and by less than one span.
	belowTies = 1 - math.Ldexp(1, -40)

	// Where a rank falls between two buckets, the engine may take the higher one, however far off.
	// The nearest rank is in the lower. That of 0 is in the first.
	nearestRank = define("nearest_rank", parser.ValueTypeScalar, func(q float64, _ []promql.Vector) float64 {
		if q == 0 {
			return 1e-9
		}
		return q * belowTies
	})

	// The further arguments are the nanoseconds in a unit of the buckets' bounds, and in one of the answer.
	bucketMiddle = define("bucket_middle", parser.ValueTypeVector, func(v float64, units []promql.Vector) float64 {
		if v <= 0 || math.IsInf(v, 0) {
			return v
		}
		const rounding = 1e-11
		bucket := math.Ceil(perOctave*math.Log2(v*units[0][0].F) - rounding)
		return math.Exp2((bucket-0.5)/perOctave) / units[1][0].F
	})

	// The engine takes a classic histogram's first bucket to begin at 0. A filter such as "> 0" drops
	// the empty ones below it, so this puts the last of them back.
	withEmptyBucket = defineOnAll("with_empty_bucket", parser.ValueTypeVector, func(buckets promql.Vector, _ []promql.Vector, out promql.Vector) promql.Vector {
		lowest := map[string]promql.Sample{} // of each histogram, with its bound as its value
		var key []byte
		for _, b := range buckets {
			bound, err := strconv.ParseFloat(b.Metric.Get(labelBound), 64)
			key = b.Metric.BytesWithoutLabels(key, labelBound)
			if low, ok := lowest[string(key)]; err == nil && b.H == nil && (!ok || bound < low.F) {
				b.F = bound
				lowest[string(key)] = b
			}
		}
		for _, b := range lowest {
			if below := b.F * math.Exp2(-1.0/perOctave); below > 0 && below < b.F {
				b.Metric, b.F = labels.NewBuilder(b.Metric).Set(labelBound, strconv.FormatFloat(below, 'g', -1, 64)).Labels(), 0
				out = append(out, b)
			}
		}
		return append(out, buckets...)
	})
)

// define gives the engine a function of each value of its first argument. No query can name it.
func define(name string, result parser.ValueType, f func(float64, []promql.Vector) float64) func(...parser.Expr) parser.Expr {
	return defineOnAll(name, result, func(first promql.Vector, rest []promql.Vector, out promql.Vector) promql.Vector {
		for _, sample := range first {
			sample.F = f(sample.F, rest)
			out = append(out, sample)
		}
		return out
	})
}

// defineOnAll is define for a function of its whole first argument, which appends its result to out.
func defineOnAll(name string, result parser.ValueType, f func(first promql.Vector, rest []promql.Vector, out promql.Vector) promql.Vector) func(...parser.Expr) parser.Expr {
	promql.FunctionCalls[name] = func(args []promql.Vector, _ promql.Matrix, _ parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		return f(args[0], args[1:], h.Out), nil
	}
	return func(args ...parser.Expr) parser.Expr {
		return &parser.Call{Func: &parser.Function{Name: name, ReturnType: result}, Args: args}
	}
}

// quantile rewrites a call of histogram_quantile.
func (p *plan) quantile(e *parser.Expr, n *parser.Call) {
	p.rewrite(&n.Args[0])
	q, literal := unwrap(n.Args[0]).(*parser.NumberLiteral)
	before := len(p.selectors)
	s := p.selector(&n.Args[1])
	switch {
	case s == nil:
		p.rewrite(&n.Args[1])
	case literal && q.Val >= 0 && q.Val <= 1 && s.isHistogram():
		s.quantile, *e = &q.Val, n.Args[1]
		return
	}
	n.Args[0] = nearestRank(n.Args[0])
	m := commonHistogram(n.Args[1], p.selectors[before:])
	if m == nil {
		return
	}
	for _, s := range p.selectors[before:] {
		s.fine = !s.choosesBounds()
	}
	bounds := float64(m.unit)
	if m.measure == native {
		bounds = math.Exp2(float64(nativeShift(m.unit)) / perOctave)
	}
	if m.measure == classic {
		n.Args[1] = withEmptyBucket(n.Args[1])
	}
	*e = bucketMiddle(n, &parser.NumberLiteral{Val: bounds}, &parser.NumberLiteral{Val: float64(m.unit)})
}

// commonHistogram returns one of the histograms that give e its buckets, if all have the same ones and no selector chooses among them.
// The last bucket alone does not count, as it is a total.
func commonHistogram(e parser.Expr, selectors []*selector) (common *metric) {
	for _, form := range []measure{classic, native} {
		nodes := bucketSources(e, form)
		for _, s := range selectors {
			if !slices.Contains(nodes, s.node) || s.quantile != nil || s.matchers.only(labelBound) == "+Inf" {
				continue
			}
			for _, m := range s.metrics {
				if m.measure != form {
					continue
				}
				if s.choosesBounds() || common != nil && (m.measure != common.measure || m.unit != common.unit) {
					return nil
				}
				common = m
			}
		}
	}
	return common
}

// bucketSources returns the selectors whose buckets of one form would still be buckets in e's result. The others only scale or guard it.
func bucketSources(e parser.Node, form measure) (found []*parser.VectorSelector) {
	from := parser.Children(e)
	switch n := e.(type) {
	case *parser.VectorSelector:
		return []*parser.VectorSelector{n}
	case *parser.Call:
		if n.Type() == parser.ValueTypeScalar || form == native && strings.HasPrefix(n.Func.Name, "histogram_") {
			return nil
		}
	case *parser.AggregateExpr:
		keepsLabels := slices.Contains([]parser.ItemType{parser.TOPK, parser.BOTTOMK, parser.LIMITK, parser.LIMIT_RATIO}, n.Op)
		if form == classic && !keepsLabels && slices.Contains(n.Grouping, labelBound) == n.Without {
			return nil
		}
	case *parser.BinaryExpr:
		m := n.VectorMatching
		unmatched := form == classic && m != nil && slices.Contains(m.MatchingLabels, labelBound) != m.On && !slices.Contains(m.Include, labelBound)
		guard := n.Op == parser.LUNLESS || n.Op == parser.LAND && (form == native || unmatched) // an "and" that matches on the bound chooses buckets
		switch {
		case guard, unmatched && m.Card == parser.CardManyToOne:
			from = from[:1]
		case unmatched && m.Card == parser.CardOneToMany:
			from = from[1:]
		case unmatched && m.Card == parser.CardOneToOne:
			return nil
		}
	}
	for _, child := range from {
		found = append(found, bucketSources(child, form)...)
	}
	return found
}

// choosesBounds reports whether the selector leaves out some of a classic histogram's buckets.
func (s *selector) choosesBounds() bool {
	allows := s.matchers.test(labelBound)
	leftOut := func(b bound) bool { return !allows(b.label) }
	return allows != nil && slices.ContainsFunc(s.metrics, func(m *metric) bool {
		return m.measure == classic && (slices.ContainsFunc(classicBounds[m.unit], leftOut) || slices.ContainsFunc(fineBounds[m.unit], leftOut))
	})
}

// nativeShift is how many buckets a native histogram in a unit lies below one in nanoseconds.
func nativeShift(unit time.Duration) int {
	return int(math.Round(perOctave * math.Log2(float64(unit))))
}

// isHistogram reports whether the series make up whole histograms.
func (s *selector) isHistogram() bool {
	if len(s.metrics) != 1 {
		return false
	}
	m := s.metrics[0].measure
	return m == native || m == classic && s.keeps(labelBound) && s.matchers.test(labelBound) == nil
}
