package prom

import (
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
)

// The engine is given no samples to extrapolate from. A rate of a counter is
// replaced by a selector of series that hold the rate, worked out from whole
// windows. A sum or quantile around it is folded in too, so that one row is read
// where the query names thousands. The engine evaluates all the rest.

// planLabel is a matcher that tells the storage which selector is asking.
const planLabel = "__selector__"

// mode is what a selector's series hold.
type mode int

const (
	total    mode = iota // since a midnight
	increase             // over the selector's range
	rate                 // the same, for each second that was delivered
)

// selector is one read of the storage.
type selector struct {
	matchers matchers
	metrics  []*metric
	mode     mode
	over     time.Duration

	// keep, if set, says which labels tell series apart. The rest are added up.
	keep func(label string) bool
	// quantile, if set, turns each histogram into a number.
	quantile *float64
	// fine means that the engine takes a quantile of the series, so a classic histogram needs all our buckets.
	fine bool
	// cuts is the durations, in the metric's unit, at which the engine divides the histograms. No bucket may lie across one.
	cuts []float64
	// positive means that the query drops zeros, so idle series need not be found.
	positive bool

	node       *parser.VectorSelector
	matrix     bool // the engine wants a sample for each window, not for each step
	inSubquery bool
	offset     time.Duration // with those of the subqueries around it
	pinned     bool          // to a time that does not move with the graph's end

	// filled is the end of each region's windows that are delivered and wait for no more late spans.
	filled map[*ledger.Region]time.Time
	// calls is set for each region whose calls count by delivery.
	calls map[*ledger.Region]callsOf
	// filling is where the windows begin that get a warning. After an outage it is before filled, as that holds no graph back.
	filling map[*ledger.Region]time.Time
	// late has the regions in which the query may reach windows that still wait for some.
	late map[*ledger.Region]*query.Lateness
}

func (s *selector) keeps(label string) bool { return s.keep == nil || s.keep(label) }

// readsEdges reports whether a selector waits for joins. What a service sent or polled is read as its spans are, since a join only finds some of that nested.
func (s *selector) readsEdges() bool {
	return slices.ContainsFunc(s.metrics, func(m *metric) bool {
		return m.dialect == graph && m.spansAtEnd != sums.Sent && m.spansAtEnd != sums.Polled
	})
}

// windows returns the length of the whole windows that make up the selector's range.
func (s *selector) windows(r *ledger.Region) time.Duration {
	return max(s.over.Round(r.Length), r.Length)
}

// plan is the selectors of a query, by the value of planLabel.
type plan struct {
	selectors  []*selector
	named      []string               // the labels that the query names
	subqueries []*parser.SubqueryExpr // around the expression that is being rewritten
}

// namedLabels returns the labels that an expression filters, groups or joins by, or copies.
func namedLabels(e parser.Expr) (names []string) {
	parser.Inspect(e, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.VectorSelector:
			names = append(names, matchers(n.LabelMatchers).names()...)
		case *parser.AggregateExpr:
			names = append(names, n.Grouping...)
		case *parser.Call:
			if n.Func.Name == "label_replace" || n.Func.Name == "label_join" {
				names = append(names, sourceLabels(n)...)
			}
		case *parser.BinaryExpr:
			if n.VectorMatching != nil {
				names = slices.Concat(names, n.VectorMatching.MatchingLabels, n.VectorMatching.Include)
			}
		}
		return nil
	})
	return names
}

// sourceLabels returns the labels that label_replace or label_join reads.
func sourceLabels(call *parser.Call) (names []string) {
	args := call.Args[3:]
	if call.Func.Name == "label_replace" {
		args = args[:1]
	}
	for _, arg := range args {
		if text, ok := unwrap(arg).(*parser.StringLiteral); ok {
			names = append(names, text.Val)
		}
	}
	return names
}

// rewrite changes an expression in place.
func (p *plan) rewrite(e *parser.Expr) {
	if s := p.selector(e); s != nil {
		return
	}
	switch n := (*e).(type) {
	case *parser.MatrixSelector:
		p.selector(&n.VectorSelector).matrix = true
	case *parser.AggregateExpr:
		p.rewrite(&n.Param)
		p.rewrite(&n.Expr)
	case *parser.BinaryExpr:
		p.rewrite(&n.RHS)
		limit, ok := unwrap(n.RHS).(*parser.NumberLiteral)
		before := len(p.selectors)
		if s := p.selector(&n.LHS); s == nil {
			p.rewrite(&n.LHS)
		} else if ok && n.Op == parser.GTR && !n.ReturnBool && limit.Val >= 0 {
			s.positive = true
		}
		if n.Op == parser.TRIM_LOWER || n.Op == parser.TRIM_UPPER {
			cutAt(p.selectors[before:], n.RHS)
		}
	case *parser.Call:
		p.call(e, n)
	case *parser.SubqueryExpr:
		p.subqueries = append(p.subqueries, n)
		p.rewrite(&n.Expr)
		p.subqueries = p.subqueries[:len(p.subqueries)-1]
	case *parser.ParenExpr:
		p.rewrite(&n.Expr)
	case *parser.UnaryExpr:
		p.rewrite(&n.Expr)
	case *parser.StepInvariantExpr:
		p.rewrite(&n.Expr)
	}
}

func unwrap(e parser.Expr) parser.Expr {
	for {
		paren, ok := e.(*parser.ParenExpr)
		if !ok {
			return e
		}
		e = paren.Expr
	}
}

// selector rewrites a selector, a rate of one, or a sum of either. It returns
// nil, and changes nothing, for any other expression.
func (p *plan) selector(e *parser.Expr) *selector {
	switch n := unwrap(*e).(type) {
	case *parser.VectorSelector:
		return p.add(n)
	case *parser.Call:
		return p.rate(e, n)
	case *parser.AggregateExpr:
		if n.Op != parser.SUM && n.Op != parser.GROUP {
			return nil
		}
		if _, nested := unwrap(n.Expr).(*parser.AggregateExpr); nested {
			return nil
		}
		s := p.selector(&n.Expr)
		if s == nil {
			p.rewrite(&n.Expr)
			return new(selector)
		}
		if len(s.metrics) == 1 && s.metrics[0].counts() {
			s.keep = func(label string) bool { return slices.Contains(n.Grouping, label) != n.Without }
		}
		if n.Op == parser.GROUP {
			return new(selector) // nothing further out may be folded in
		}
		return s
	}
	return nil
}

func (p *plan) add(n *parser.VectorSelector) *selector {
	ms := newMatchers(n.LabelMatchers)
	s := &selector{matchers: ms, metrics: ms.metrics(), node: n, inSubquery: len(p.subqueries) > 0, offset: n.OriginalOffset}
	s.pinned = n.Timestamp != nil && n.StartOrEnd != parser.END
	for _, outer := range p.subqueries {
		s.offset, s.pinned = s.offset+outer.OriginalOffset, s.pinned || outer.Timestamp != nil && outer.StartOrEnd != parser.END
	}
	// An inequality, because absent() would make a label of an equality.
	n.LabelMatchers = append(n.LabelMatchers, labels.MustNewMatcher(labels.MatchNotEqual, planLabel, strconv.Itoa(len(p.selectors))))
	p.selectors = append(p.selectors, s)
	return s
}

func (p *plan) rate(e *parser.Expr, call *parser.Call) *selector {
	m, ok := map[string]mode{"increase": increase, "rate": rate, "irate": rate}[call.Func.Name]
	if !ok {
		return nil
	}
	matrix, ok := unwrap(call.Args[0]).(*parser.MatrixSelector)
	if !ok {
		return nil
	}
	n := matrix.VectorSelector.(*parser.VectorSelector)
	if slices.ContainsFunc(matchers(n.LabelMatchers).metrics(), func(m *metric) bool { return !m.counts() }) {
		return nil
	}
	s := p.add(n)
	s.mode, s.over = m, matrix.Range
	if call.Func.Name == "irate" {
		s.over = 0
	}
	n.LabelMatchers, n.Anchored, n.Smoothed = n.LabelMatchers[len(s.matchers):], false, false
	*e = n
	return s
}

func (p *plan) call(e *parser.Expr, n *parser.Call) {
	switch n.Func.Name {
	case "histogram_quantile":
		p.quantile(e, n)
	case "histogram_fraction":
		p.fraction(n)
	default:
		for i := range n.Args {
			p.rewrite(&n.Args[i])
		}
	}
}
