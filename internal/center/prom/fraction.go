package prom

import (
	"math"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// The engine interpolates within a bucket that lies across a bound of histogram_fraction, or of the operators that trim
// a histogram. So the selectors below those are told the bounds, and give it buckets that end there.

// No duration is negative, so a range that starts or ends at 0 is meant to hold the spans that took no time.
// The engine would take them or not by the form of the histogram.
var (
	lowerBound = define("lower_bound", parser.ValueTypeScalar, func(v float64, _ []promql.Vector) float64 {
		if v == 0 {
			return math.Inf(-1)
		}
		return v
	})
	upperBound = define("upper_bound", parser.ValueTypeScalar, func(v float64, _ []promql.Vector) float64 {
		if v == 0 {
			return math.SmallestNonzeroFloat64
		}
		return v
	})
)

// fraction rewrites a call of histogram_fraction.
func (p *plan) fraction(n *parser.Call) {
	p.rewrite(&n.Args[0])
	p.rewrite(&n.Args[1])
	before := len(p.selectors)
	p.rewrite(&n.Args[2])
	cutAt(p.selectors[before:], n.Args[0], n.Args[1])
	if m := commonHistogram(n.Args[2], p.selectors[before:]); m != nil && m.measure == classic {
		n.Args[2] = withEmptyBucket(n.Args[2])
	}
	n.Args[0], n.Args[1] = lowerBound(n.Args[0]), upperBound(n.Args[1])
}

// cutAt adds to the selectors' cuts those of some bounds that are known before the query runs.
func cutAt(selectors []*selector, bounds ...parser.Expr) {
	for _, bound := range bounds {
		if cut := constant(bound); cut > 0 && !math.IsInf(cut, 1) {
			for _, s := range selectors {
				s.cuts = append(s.cuts, cut)
			}
		}
	}
}

// constant returns the value of a number, or of arithmetic on numbers, as in 250 / 1000. Anything else is NaN.
func constant(e parser.Expr) float64 {
	switch n := unwrap(e).(type) {
	case *parser.NumberLiteral:
		return n.Val
	case *parser.StepInvariantExpr:
		return constant(n.Expr)
	case *parser.BinaryExpr:
		switch a, b := constant(n.LHS), constant(n.RHS); n.Op {
		case parser.ADD:
			return a + b
		case parser.SUB:
			return a - b
		case parser.MUL:
			return a * b
		case parser.DIV:
			return a / b
		}
	}
	return math.NaN()
}
