package traceql

import (
	"cmp"
	"slices"

	"tracefold/internal/span/search"
)

// These functions build conditions, and work out those whose result is known. So a constant is never part of a larger condition.

func constant(value bool) search.Condition {
	if value {
		return search.Condition{}
	}
	return search.Condition{Not: &search.Condition{}}
}

func isTrue(c search.Condition) bool {
	return c.Field == "" && c.Not == nil && len(c.All)+len(c.Any) == 0
}
func isFalse(c search.Condition) bool { return c.Not != nil && isTrue(*c.Not) }

func not(c search.Condition) search.Condition {
	if c.Not != nil {
		return *c.Not
	}
	return search.Condition{Not: &c}
}

func allOf(parts ...search.Condition) (all search.Condition) {
	for _, c := range parts {
		if isFalse(c) {
			return c
		}
		all.All = append(all.All, Terms(c)...)
	}
	if len(all.All) == 1 {
		return all.All[0]
	}
	return all
}

func anyOf(parts ...search.Condition) search.Condition {
	parts = slices.DeleteFunc(parts, isFalse)
	if len(parts) == 0 || slices.ContainsFunc(parts, isTrue) {
		return constant(len(parts) > 0)
	} else if len(parts) == 1 {
		return parts[0]
	}
	return search.Condition{Any: parts}
}

// Terms returns the conditions that c joins with &&.
func Terms(c search.Condition) []search.Condition {
	if isTrue(c) || len(c.All) > 0 {
		return c.All
	}
	return []search.Condition{c}
}

// Comparisons returns all those in a condition.
func Comparisons(c search.Condition) (all []search.Condition) {
	if c.Field != "" {
		return []search.Condition{c}
	} else if c.Not != nil {
		return Comparisons(*c.Not)
	}
	for _, part := range slices.Concat(c.All, c.Any) {
		all = append(all, Comparisons(part)...)
	}
	return all
}

// WithFields returns a condition in which each comparison has the field that a function gives for its own.
func WithFields(c search.Condition, change func(search.Field) search.Field) search.Condition {
	return rewrite(c, func(c search.Condition) search.Condition {
		field := change(c.Field)
		if field != c.Field && c.Op == search.Exists { // every span has a name and a service
			return constant(true)
		}
		return on(field, c)
	})
}

// WithKeys returns a condition in which each comparison tests the first key that a span has, of those that a function gives for its field.
func WithKeys(c search.Condition, keys func(Field) []string) search.Condition {
	return rewrite(c, func(c search.Condition) search.Condition {
		var cases, lacks []search.Condition
		for _, key := range keys(FieldOf(c)) {
			c.Key = key
			if cases = append(cases, allOf(append(slices.Clip(lacks), c)...)); c.Op != search.Exists {
				lacks = append(lacks, not(search.Condition{Field: c.Field, Key: c.Key, Op: search.Exists}))
			}
		}
		return anyOf(cases...)
	})
}

// rewrite returns a condition in which a function has replaced each comparison.
func rewrite(c search.Condition, change func(search.Condition) search.Condition) search.Condition {
	if c.Field != "" {
		return change(c)
	} else if c.Not != nil {
		return not(rewrite(*c.Not, change))
	}
	parts := slices.Concat(c.All, c.Any)
	for i := range parts {
		parts[i] = rewrite(parts[i], change)
	}
	if len(c.Any) > 0 {
		return anyOf(parts...)
	}
	return allOf(parts...)
}

// Tests reports whether a query has a condition on a field.
func Tests(q *search.Query, field search.Field) bool {
	if q.Spans == nil {
		return Tests(q.Left, field) || Tests(q.Right, field)
	}
	return slices.ContainsFunc(Comparisons(*q.Spans), func(c search.Condition) bool { return c.Field == field })
}

// Required returns the conditions of the sets that have a span in every trace that matches.
func Required(q *search.Query) []search.Condition {
	if q.Spans != nil {
		return []search.Condition{*q.Spans}
	} else if q.Op == search.Either {
		return nil
	}
	return append(Required(q.Left), Required(q.Right)...)
}

// LastRequired returns the conditions of one of the Required sets. It prefers the right side, whose spans are the ones selected.
func LastRequired(q *search.Query) (c search.Condition) {
	for _, set := range Required(q) {
		if len(Terms(set)) > 0 {
			c = set
		}
	}
	return c
}

// Facts are values of the fields that package search lacks, as search.Condition.TextTest takes them.
type Facts map[search.Field]string

// Bind returns a parsed query as package search takes it, with the same sets in the same order. It works out the conditions on the
// facts that it is given. Any on other facts counts in a span's favor, so the query then selects more spans, and never fewer.
func Bind(q *search.Query, facts Facts) *search.Query { return binder{facts, false}.query(q) }

// BindPartial is Bind for a trace that may have more spans, so that its TraceDuration is only a lower bound.
// A condition that the facts leave open counts against a span, so the query selects only spans that it would in the whole trace.
func BindPartial(q *search.Query, facts Facts) *search.Query { return binder{facts, true}.query(q) }

type binder struct {
	facts   Facts
	partial bool
}

func (b binder) query(q *search.Query) *search.Query {
	if q.Spans == nil {
		return search.Join(b.query(q.Left), q.Op, b.query(q.Right))
	}
	return &search.Query{Spans: new(b.condition(*q.Spans, true))}
}

// decide returns the result of a comparison, and whether the facts settle it.
func (b binder) decide(c search.Condition) (passes, known bool) {
	value, known := b.facts[c.Field]
	test := func(op search.Comparison) bool {
		passes, _ := search.Condition{Field: c.Field, Op: op, Type: c.Type, Value: c.Value}.TextTest() // the parser has checked it
		return passes(value)
	}
	if b.partial && c.Field == TraceDuration && c.Op != search.Exists {
		known = test(search.Greater) || test(search.Equal) && (c.Op == search.AtLeast || c.Op == search.Less)
	}
	return known && test(c.Op), known
}

// condition binds one. favored is the result of it that helps a span into its set.
func (b binder) condition(c search.Condition, favored bool) search.Condition {
	switch c.Field {
	case "":
		if c.Not != nil {
			return not(b.condition(*c.Not, !favored))
		}
		parts := slices.Concat(c.All, c.Any)
		for i := range parts {
			parts[i] = b.condition(parts[i], favored)
		}
		if len(c.Any) > 0 {
			return anyOf(parts...)
		}
		return allOf(parts...)
	case Unscoped:
		return anyOf(on(search.OfSpan, c), b.condition(on(search.OfProcess, c), favored))
	case search.OfProcess:
		if c.Key != KeyCloudRegion {
			return c
		}
		region := b.condition(on(Region, c), favored)
		if opposite := map[search.Comparison]search.Comparison{search.NotEqual: search.Equal, search.NotMatches: search.Matches}[c.Op]; opposite != "" {
			c.Op = opposite
			return allOf(region, not(c))
		}
		return anyOf(region, c)
	case Region, Synthetic, TraceID, TraceDuration, RootName, RootService:
		if passes, known := b.decide(c); known {
			return constant(passes)
		}
		return constant(favored != b.partial)
	}
	return c
}

func on(field search.Field, c search.Condition) search.Condition {
	c.Field = field
	return c
}

// Prune returns a query without the sets that no span can be in, or nil if no trace can match it.
func Prune(q *search.Query) *search.Query {
	if q.Spans != nil {
		if isFalse(*q.Spans) {
			return nil
		}
		return q
	}
	left, right := Prune(q.Left), Prune(q.Right)
	if left != nil && right != nil {
		return search.Join(left, q.Op, right)
	} else if q.Op == search.Either {
		return cmp.Or(left, right)
	}
	return nil
}

// AlsoHas returns the query for the traces that match q, and have a span that meets some conditions.
func AlsoHas(q *search.Query, all ...search.Condition) *search.Query {
	if q.Spans != nil && isTrue(*q.Spans) {
		return search.Spans(all...)
	}
	return search.Join(q, search.Both, search.Spans(all...))
}
