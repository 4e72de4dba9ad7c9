package prom

import (
	"fmt"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"tracefold/internal/base/patterns"
	"tracefold/internal/center/query"
)

// The parser can be neither stopped nor charged. Its time grows with the square of an expression's
// depth, and it compiles every pattern. So a text is measured before the parser sees it.
const (
	maxOperators = 2000
	// maxPatternGrowth is how much larger than their texts a request's patterns may be, with repeats and classes written out.
	maxPatternGrowth = 200_000
)

// checkTexts refuses the expressions or selectors of one request if they are too costly to parse.
func checkTexts(texts ...string) error {
	var operators int
	var growth patternGrowth
	for _, text := range texts {
		var item parser.Item
		isPattern := false
		for lexer := parser.Lex(text); item.Typ != parser.EOF && item.Typ != parser.ERROR; {
			switch lexer.NextItem(&item); {
			case item.Typ == parser.COMMENT:
				continue
			case item.Typ == parser.STRING && isPattern:
				pattern, _ := strutil.Unquote(item.Val) // the parser says what is wrong
				if err := growth.add(pattern); err != nil {
					return err
				}
			case item.Typ.IsOperator(), item.Typ == parser.LEFT_PAREN, item.Typ == parser.LEFT_BRACKET:
				if operators++; operators > maxOperators {
					return fmt.Errorf("%w: it has over %d operators and brackets", query.ErrLimit, maxOperators)
				}
			}
			isPattern = item.Typ == parser.EQL_REGEX || item.Typ == parser.NEQ_REGEX
		}
	}
	return nil
}

type patternGrowth struct{ patterns.Growth }

func (g *patternGrowth) add(text string) error {
	if !g.Add(text, maxPatternGrowth) {
		return fmt.Errorf("%w: repeats and classes add over %d characters to its patterns", query.ErrLimit, maxPatternGrowth)
	}
	return nil
}

// ParseSelector reads one selector of series under the limits of a query.
func ParseSelector(text string) ([]*labels.Matcher, error) {
	if err := checkTexts(text); err != nil {
		return nil, err
	}
	given, err := parser.NewParser(parser.Options{}).ParseMetricSelector(text)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", query.ErrInvalid, err)
	}
	return given, nil
}

// formatted returns an expression on several lines. That takes time with the square of its depth, so a very deep one stays on one.
func formatted(e parser.Expr) string {
	var depth int
	parser.Inspect(e, func(_ parser.Node, path []parser.Node) error {
		depth = max(depth, len(path))
		return nil
	})
	if line := e.String(); depth*depth*len(line) > 1<<28 {
		return line
	}
	return e.Pretty(0)
}
