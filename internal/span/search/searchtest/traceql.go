package searchtest

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"tracefold/internal/span/search"
)

// TraceQL writes a case's query and regions in TraceQL. It reports false if that cannot say it, as for a value under any key.
func (c Case) TraceQL() (string, bool) {
	const impossible = "\x00"
	var condition func(search.Condition) string
	list := func(parts []search.Condition, op string) string {
		var texts []string
		for _, part := range parts {
			texts = append(texts, condition(part))
		}
		return "(" + strings.Join(texts, op) + ")"
	}
	condition = func(c search.Condition) string {
		switch op := cmp.Or(c.Op, search.Equal); {
		case c.Not != nil:
			return "!(" + condition(*c.Not) + ")"
		case c.All != nil:
			return list(c.All, " && ")
		case c.Any != nil:
			return list(c.Any, " || ")
		case c.Field == search.Service:
			return fmt.Sprintf("resource.service.name=%q", c.Value)
		case c.Field == search.Name:
			return fmt.Sprintf("name=%q", c.Value)
		case c.Field == search.Kind, c.Field == search.Status, c.Field == search.Duration:
			return fmt.Sprint(c.Field, " ", op, " ", c.Value)
		case c.Field == search.Dimension, c.Key == "":
			return impossible
		case op == search.NotEqual && (c.Field == search.Attribute || len(literals(c)) > 1):
			c.Op = search.Equal
			return list([]search.Condition{{Field: c.Field, Key: c.Key, Op: search.Exists}, {Not: &c}}, " && ")
		}
		return attribute(c)
	}
	var query func(*search.Query) string
	query = func(q *search.Query) string {
		if q.Spans == nil {
			return fmt.Sprintf("(%s %s %s)", query(q.Left), q.Op, query(q.Right))
		} else if c.Regions != nil {
			return fmt.Sprintf("{ resource.tracefold.region = %q && %s }", c.Regions[0], condition(*q.Spans))
		}
		return "{" + condition(*q.Spans) + "}"
	}
	text := query(c.Query)
	return text, !strings.Contains(text, impossible)
}

func attribute(c search.Condition) string {
	scopes, op := []string{string(c.Field)}, cmp.Or(c.Op, search.Equal)
	if c.Field == search.Attribute {
		scopes = []string{"", "instrumentation", "event", "link"}
	}
	if op == search.Exists {
		op = search.NotEqual
	}
	var ways []string
	for _, scope := range scopes {
		for _, value := range literals(c) {
			ways = append(ways, fmt.Sprintf("%s.%q %s %s", scope, c.Key, op, value))
		}
	}
	return "(" + strings.Join(ways, " || ") + ")"
}

// literals returns a comparison's value in each type that it stands for.
func literals(c search.Condition) []string {
	_, notNumber := strconv.ParseFloat(c.Value, 64)
	switch {
	case c.Op == search.Exists:
		return []string{"nil"}
	case c.Type == search.Number || c.Type == search.Bool || c.Op == search.Greater: // that is drawn only for numbers
		return []string{c.Value}
	case c.Type == search.AsTyped && c.Op != search.Matches && (notNumber == nil || c.Value == "true" || c.Value == "false"):
		return []string{c.Value, strconv.Quote(c.Value)}
	}
	return []string{strconv.Quote(c.Value)}
}
