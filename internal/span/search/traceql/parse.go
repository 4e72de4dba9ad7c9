package traceql

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"tracefold/internal/span/search"
)

// MaxBytes is the longest query. It also bounds how deep the parser recurses.
const MaxBytes = 8 << 10

// leastSample is the smallest share that a hint can ask for.
const leastSample = 1e-6

// maxQuantiles is the most that one query may ask for.
const maxQuantiles = 16

// parser reads this grammar by recursive descent. In sets as in conditions, && binds tighter than ||.
//
//	query     = sets {"|" stage} ["with" "(" hints ")"]
//	sets      = related {("&&" | "||") related}
//	related   = set {["&"](">" | ">>" | "<" | "<<" | "~") set}
//	set       = "{" [condition] "}" | "(" sets ")"
//	condition = term {("&&" | "||") term}
//	term      = "!" term | "(" condition ")" | operand [comparison operand]
type parser struct {
	lexer
	Query
}

// Parse reads a query. An empty one selects every span. An error says where the query is wrong, or what it asks that is not supported.
func Parse(text string) (*Query, error) {
	if len(text) > MaxBytes {
		return nil, fmt.Errorf("the query has %d bytes, and may have %d", len(text), MaxBytes)
	} else if !utf8.ValidString(text) {
		return nil, errors.New("the query must be UTF-8")
	}
	p := parser{lexer: lexer{text: text}, Query: Query{Spans: search.Spans()}}
	if p.take(); p.next.kind != end {
		p.Spans = p.sets()
	}
	for p.accept("|") {
		p.stage()
	}
	if p.accept("with") {
		p.hints()
	}
	if p.next.kind != end {
		p.unexpected(p.next, "an operator, a | or its end")
	}
	if p.err != nil {
		return nil, p.err
	}
	return &p.Query, nil
}

// ParseField reads the name of one field. Unlike in a query, an attribute's key needs no quotes, and no dot if it has no scope.
func ParseField(name string) Field {
	if f, ok := Intrinsics[name]; ok {
		return f
	}
	scope, key, _ := strings.Cut(name, ".")
	if plain, err := strconv.Unquote(key); err == nil {
		key = plain
	}
	f, ok := Attribute(scope, key)
	if !ok || key == "" {
		f, _ = Attribute("", name)
	}
	return f
}

// joined reads operands with some operators between them, from left to right.
func (p *parser) joined(operand func() *search.Query, operators ...search.SetOp) *search.Query {
	q := operand()
	for slices.Contains(operators, search.SetOp(p.next.text)) {
		op := search.SetOp(p.take().text)
		q = search.Join(q, op, operand())
	}
	return q
}

func (p *parser) sets() *search.Query {
	return p.joined(func() *search.Query { return p.joined(p.related, search.Both) }, search.Either)
}

// converse has for each relation the one that selects the spans at its other end.
var converse = map[search.SetOp]search.SetOp{
	search.Child: search.Parent, search.Parent: search.Child, search.Descendant: search.Ancestor, search.Ancestor: search.Descendant, search.Sibling: search.Sibling,
}

// related reads sets with relations between them. With & in front, a relation selects the spans at both its ends.
func (p *parser) related() *search.Query {
	q := p.set()
	for {
		t := p.next
		text, both := strings.CutPrefix(t.text, "&")
		op := search.SetOp(text)
		if converse[op] == "" {
			if t.kind == symbol && converse[search.SetOp(strings.TrimPrefix(t.text, "!"))] != "" {
				p.fail(t, "tracefold does not support the operator %s; between sets of spans it takes &&, ||, >, >>, <, << and ~, and the last five also with & in front", t.text)
			}
			return q
		}
		p.take()
		left, right := q, p.set()
		if q = search.Join(left, op, right); both {
			if q = search.Join(q, search.Either, search.Join(right, converse[op], left)); countSets(q) > search.MaxSets {
				p.fail(t, "a query may have %d sets of spans, and those on both sides of %s count twice", search.MaxSets, t.text)
			}
		}
	}
}

func countSets(q *search.Query) int {
	if q.Spans != nil {
		return 1
	}
	return countSets(q.Left) + countSets(q.Right)
}

func (p *parser) set() *search.Query {
	q := search.Spans()
	switch {
	case p.accept("("):
		if q = p.sets(); p.next.text == "|" {
			p.fail(p.next, "tracefold does not support a pipeline in parentheses; put its stages at the end of the query")
		}
		p.expect(")")
	case !p.accept("{"):
		p.unexpected(p.next, `a set of spans, like { span.order.id = "1234" }`)
	case !p.accept("}"):
		*q.Spans = p.condition()
		p.expect("}")
	}
	return q
}

// list reads a list in parentheses.
func (p *parser) list(item func()) {
	p.expect("(")
	for more := true; more; more = p.accept(",") {
		item()
	}
	p.expect(")")
}

func (p *parser) show(f Field) {
	if !slices.Contains(p.Shown, f) {
		p.Shown = append(p.Shown, f)
	}
}

func (p *parser) stage() {
	switch t := p.take(); {
	case t.kind != word && t.text != "{":
		p.unexpected(t, "a function, like select(name) or rate()")
	case p.Metric != nil:
		p.fail(t, "tracefold does not support %.60s after a metrics function", t.text)
	case t.text == "{":
		p.fail(t, "tracefold does not support a set of spans after |; join the conditions with && in one set")
	case t.text == "select":
		p.list(func() { p.show(p.selected(p.take())) })
	case Function(t.text) == Compare:
		p.compare()
	case slices.Contains([]string{"count", "avg", "min", "max", "sum"}, t.text):
		p.aggregate(t)
	case slices.Contains([]Function{Rate, Count, Quantile, Histogram, Min, Max, Avg, Sum}, Function(t.text)):
		p.metric(Function(t.text))
	default:
		p.fail(t, "tracefold does not support the function %.60s", t.text)
	}
}

// selected reads a field of select.
func (p *parser) selected(t token) Field {
	if f := search.Field(t.text); f == NestedLeft || f == NestedRight || f == NestedParent {
		return Field{Field: f, Label: t.text}
	}
	return p.field(t)
}

// compare reads "(set [, top [, start, end]])".
func (p *parser) compare() {
	const defaultTop = 10
	c := &Comparison{Top: defaultTop}
	whole := func() int64 {
		t := p.take()
		n, err := strconv.ParseInt(t.text, 10, 64)
		if err != nil || n <= 0 {
			p.unexpected(t, "a whole number above 0")
		}
		return n
	}
	p.expect("(")
	first := p.next
	if c.Selection.Query = p.set(); c.Selection.Query.Spans == nil {
		p.fail(first, "compare takes one set of spans, like compare({ status = error })")
	}
	if p.accept(",") {
		c.Top = int(min(whole(), search.MaxCompared))
	}
	if p.accept(",") {
		c.Selection.From = whole()
		p.expect(",")
		end := p.next
		if c.Selection.To = whole(); c.Selection.To <= c.Selection.From {
			p.fail(end, "the selection of compare ends before its start")
		}
	}
	p.expect(")")
	p.Metric = &Metric{Function: Compare, Compare: c}
}

func (p *parser) aggregate(name token) {
	a := Aggregate{Function: name.text}
	if p.expect("("); a.Function != "count" {
		if a.Of = p.field(p.take()); a.Of.Key == "" && a.Of.Field != search.Duration {
			p.fail(name, "%s takes the duration or an attribute", a.Function)
		}
	}
	p.expect(")")
	op := p.take()
	if mirrored[search.Comparison(op.text)] == "" {
		p.unexpected(op, "a comparison, like > 2")
	}
	limit := p.operand()
	if limit.kind != number {
		p.unexpected(limit, "a number or a duration")
	}
	var err error
	if a.Passes, err = (search.Condition{Op: search.Comparison(op.text), Type: search.Number, Value: p.number(limit)}).TextTest(); err != nil {
		p.fail(limit, "%v", err)
	}
	switch search.Comparison(op.text) {
	case search.Greater, search.AtLeast: // an attribute may be negative, and so lower a sum
		a.Monotonic = a.Function == "count" || a.Function == "max" || a.Function == "sum" && a.Of.Key == ""
	case search.Less, search.AtMost:
		a.Monotonic = a.Function == "min"
	}
	p.Aggregates = append(p.Aggregates, a)
}

func (p *parser) metric(function Function) {
	m := &Metric{Function: function}
	if p.expect("("); function != Rate && function != Count {
		if t := p.take(); p.field(t).Field != search.Duration {
			p.fail(t, "tracefold supports %s only of the duration, since its sums keep no other number", function)
		}
	}
	for function == Quantile && (m.Quantiles == nil || p.next.text == ",") {
		p.expect(",")
		t := p.take()
		q, err := strconv.ParseFloat(t.text, 64)
		if m.Quantiles = append(m.Quantiles, q); t.kind != number || err != nil || q > 1 || len(m.Quantiles) > maxQuantiles {
			p.fail(t, "%s takes up to %d numbers from 0 to 1, like 0.99", function, maxQuantiles)
		}
	}
	slices.Sort(m.Quantiles)
	m.Quantiles = slices.Compact(m.Quantiles)
	if p.expect(")"); p.accept("by") {
		p.list(func() {
			if f := p.field(p.take()); !slices.Contains(m.By, f) {
				m.By = append(m.By, f)
			}
		})
	}
	p.Metric = m
}

// hints reads a list of them. It passes over all but those that a Metric has.
func (p *parser) hints() {
	p.list(func() {
		name := p.take()
		if name.kind != word {
			p.unexpected(name, "a hint, like most_recent=true")
		}
		p.expect("=")
		t := p.operand()
		switch share, _ := strconv.ParseFloat(t.text, 64); {
		case !isValue(t):
			p.unexpected(t, "a value")
		case p.Metric == nil:
		case name.text == "bounds":
			p.Metric.Bounds = t.text == "true"
		case name.text == "sample" && share > 0 && share < 1:
			p.Metric.Sample = max(share, leastSample)
		}
	})
}
