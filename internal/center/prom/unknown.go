package prom

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"tracefold/internal/center/query"
)

// Prometheus cannot know which names are wrong, and answers a query that has one with nothing or with one total.
// The center knows every metric and label that it can have, so it says which name it lacks.

// named returns the metrics that a selector's name alone selects.
func (ms matchers) named() []*metric { return ms.of(labelName).metrics() }

// labelsOf returns the labels that some of a selector's metrics can have.
func (src *source) labelsOf(ctx context.Context, s *selector) (known []string, _ error) {
	for _, m := range s.matchers.named() {
		dims, err := src.dimensions(ctx, s, m)
		if err != nil {
			return nil, err
		}
		if known = slices.AppendSeq(append(known, m.labelNames()...), maps.Keys(dims)); m.hasJob() {
			known = append(known, labelJob)
		}
	}
	slices.Sort(known)
	return slices.Compact(known), nil
}

// checkLabels refuses a filter on a label that a metric cannot have. In Prometheus it would quietly
// match everything or nothing, and an alert with it would never fire. It warns of a metric that does not exist.
func (src *source) checkLabels(ctx context.Context, s *selector) error {
	known, err := src.labelsOf(ctx, s)
	if err != nil {
		return err
	}
	name := s.matchers.only(labelName)
	if known == nil {
		if name != "" {
			src.note(&src.warnings, fmt.Sprintf("the center has no metric %.80q", name))
		}
		return nil
	}
	counts := slices.ContainsFunc(s.matchers.named(), (*metric).counts)
	for _, m := range s.matchers {
		// Dashboards that are made for many targets exclude some, or take all. That leaves out nothing here.
		harmless := m.Matches("") && (slices.Contains(targetLabels, m.Name) || m.Type == labels.MatchEqual || s.matchers.test(m.Name) == nil || !counts || name == "")
		if !harmless && !slices.Contains(known, m.Name) {
			return fmt.Errorf("%w: %s has no label %.80q; it has %s", query.ErrInvalid, cmp.Or(name, "what the selector names"), m.Name, listed(known))
		}
	}
	return nil
}

func listed(known []string) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(known), func(label string) bool { return label == labelName }), ", ")
}

// checkGroupings warns of each label in a "by" that nothing inside its aggregation can have. The total is still right, so
// the query is answered, and a rule keeps running after its dimension has been taken away. Call it before the plan rewrites e.
func (src *source) checkGroupings(ctx context.Context, e parser.Expr) error {
	_, err := src.labelsIn(ctx, e)
	return err
}

// labelsIn returns the labels that an expression reads or makes.
func (src *source) labelsIn(ctx context.Context, node parser.Node) (known map[string]bool, _ error) {
	known = map[string]bool{}
	for child := range parser.ChildrenIter(node) {
		more, err := src.labelsIn(ctx, child)
		if err != nil {
			return nil, err
		}
		maps.Copy(known, more)
	}
	switch n := node.(type) {
	case *parser.VectorSelector:
		own, err := src.labelsOf(ctx, &selector{matchers: n.LabelMatchers, keep: func(string) bool { return false }})
		for _, label := range own {
			known[label] = true
		}
		return known, err
	case *parser.Call:
		if n.Func.Name == "label_replace" || n.Func.Name == "label_join" {
			known[literal(n.Args[1])] = true
		}
	case *parser.AggregateExpr:
		for _, label := range n.Grouping {
			// Queries group by le so that they work for both kinds of histogram.
			if !n.Without && known[labelName] && !known[label] && label != labelBound {
				src.note(&src.warnings, fmt.Sprintf("no series has the label %.80q, so grouping by it tells nothing apart; an edge's setting dimensions adds labels", label))
			}
		}
		if n.Op == parser.COUNT_VALUES {
			known[literal(n.Param)] = true
		}
	}
	return known, nil
}
