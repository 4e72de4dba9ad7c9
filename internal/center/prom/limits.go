package prom

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"tracefold/internal/center/query"
)

// The limits of one query, besides those of package query.
const (
	maxQueryBytes = 64 << 10
	maxSteps      = 11_000
	maxSelectors  = 200
	// maxTimes is the most times at which one selector or subquery is evaluated.
	maxTimes = 100_000
	// maxCopies is how often nested functions may copy a label's value into another.
	maxCopies = 64
)

func (q Query) check() error {
	switch {
	case len(q.Text) > maxQueryBytes:
		return fmt.Errorf("%w: it is over %d bytes long", query.ErrInvalid, maxQueryBytes)
	case q.Step == 0:
	case q.Step < time.Millisecond:
		return fmt.Errorf("%w: the step must be 1 ms or more", query.ErrInvalid)
	case q.End.Before(q.Start):
		return fmt.Errorf("%w: the end is before the start", query.ErrInvalid)
	case (q.End.UnixMilli()-q.Start.UnixMilli())/q.Step.Milliseconds() > maxSteps:
		return fmt.Errorf("%w: the range has over %d steps; ask for a longer step", query.ErrInvalid, maxSteps)
	}
	return checkTexts(q.Text)
}

// checkSize refuses what the engine would allocate before, or without, counting
// it as samples: the steps of a subquery, and labels made of labels.
func checkSize(statement *parser.EvalStmt, window time.Duration) error {
	var selectors int
	var growth patternGrowth
	return parser.Walk(visitor(func(node parser.Node, path []parser.Node) error {
		seconds, copies := float64(statement.End.Unix()-statement.Start.Unix()), labelCopies(node)
		for _, outer := range path {
			if sub, ok := outer.(*parser.SubqueryExpr); ok {
				seconds += sub.Range.Seconds()
			}
			copies *= labelCopies(outer)
		}
		switch n := node.(type) {
		case *parser.VectorSelector:
			if selectors++; selectors > maxSelectors {
				return fmt.Errorf("%w: it has over %d selectors", query.ErrLimit, maxSelectors)
			}
		case *parser.Call:
			if n.Func.Name == "label_replace" {
				if err := growth.add(literal(n.Args[4])); err != nil {
					return err
				}
			}
		case *parser.SubqueryExpr:
			if (seconds+n.Range.Seconds())/cmp.Or(n.Step, window).Seconds() > maxTimes {
				return fmt.Errorf("%w: a subquery has over %d steps", query.ErrLimit, maxTimes)
			}
		}
		if copies > maxCopies {
			return fmt.Errorf("%w: it may copy a label over %d times", query.ErrLimit, maxCopies)
		}
		return nil
	}), statement.Expr, nil)
}

func labelCopies(node parser.Node) int {
	call, ok := node.(*parser.Call)
	switch {
	case ok && call.Func.Name == "label_join":
		return max(len(call.Args)-3, 1)
	case ok && call.Func.Name == "label_replace":
		return max(strings.Count(literal(call.Args[2]), "$"), 1)
	}
	return 1
}

// literal returns the text of a string, and "" for any other expression.
func literal(e parser.Expr) string {
	for {
		switch n := unwrap(e).(type) {
		case *parser.StepInvariantExpr:
			e = n.Expr
		case *parser.StringLiteral:
			return n.Val
		default:
			return ""
		}
	}
}

// madeLabels returns the most bytes that an expression adds to the labels of any series, and the
// longest value that one can then have, if the longest value that it reads has so many.
func madeLabels(node parser.Node, read int64) (added, longest int64) {
	longest = read
	binary, _ := node.(*parser.BinaryExpr)
	for child := range parser.ChildrenIter(node) {
		more, long := madeLabels(child, read)
		if binary != nil && binary.VectorMatching != nil && len(binary.VectorMatching.Include) > 0 {
			more += added
		}
		added, longest = max(added, more), max(longest, long)
	}
	var name, value int64
	switch n := node.(type) {
	case *parser.AggregateExpr:
		name = int64(len(literal(n.Param)))
	case *parser.Call:
		switch n.Func.Name {
		case "label_replace":
			with := literal(n.Args[2])
			name, value = int64(len(literal(n.Args[1]))), int64(len(with))+int64(strings.Count(with, "$"))*longest
		case "label_join":
			name, value = int64(len(literal(n.Args[1]))), int64(len(n.Args)-3)*(longest+int64(len(literal(n.Args[2]))))
		}
	}
	return added + name + value, max(longest, value)
}

// chargeLabels takes the memory for the labels that the query may add to some series.
func (src *source) chargeLabels(all []promql.Series) error {
	byLongest := map[int64]int64{}
	for _, series := range all {
		var longest int64
		series.Metric.Range(func(l labels.Label) { longest = max(longest, int64(len(l.Value))) })
		byLongest[ceil(longest, 32)]++
	}
	var bytes int64
	for longest, n := range byLongest {
		added, _ := madeLabels(src.expr, longest)
		bytes += n * added
	}
	return src.Take(bytes)
}

type visitor func(parser.Node, []parser.Node) error

func (v visitor) Visit(node parser.Node, path []parser.Node) (parser.Visitor, error) {
	if node == nil {
		return v, nil
	}
	return v, v(node, path)
}
