package traceql

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/record"
	"tracefold/internal/span/search"
)

func (p *parser) condition() search.Condition {
	var alternatives []search.Condition
	for more := true; more; more = p.accept("||") {
		var terms []search.Condition
		for more := true; more; more = p.accept("&&") {
			terms = append(terms, p.term())
		}
		alternatives = append(alternatives, allOf(terms...))
	}
	return anyOf(alternatives...)
}

// mirrored has each comparison as it reads from right to left.
var mirrored = map[search.Comparison]search.Comparison{
	search.Equal: search.Equal, search.NotEqual: search.NotEqual,
	search.Less: search.Greater, search.Greater: search.Less, search.AtMost: search.AtLeast, search.AtLeast: search.AtMost,
}

func (p *parser) term() search.Condition {
	if p.accept("!") {
		return not(p.term())
	}
	if p.accept("(") {
		defer p.expect(")")
		return p.condition()
	}
	left := p.operand()
	op := search.Comparison(p.next.text)
	if mirrored[op] == "" && op != search.Matches && op != search.NotMatches {
		if left.text == "true" || left.text == "false" {
			return constant(left.text == "true")
		} else if left.kind != attribute {
			p.unexpected(p.next, "a comparison")
		}
		return p.comparison(left, search.Equal, token{kind: word, at: left.at, text: "true"})
	}
	p.take()
	right := p.operand()
	switch {
	case isValue(left) && !isValue(right) && mirrored[op] != "":
		return p.comparison(right, mirrored[op], left)
	case !isValue(right):
		p.field(left)
		p.fail(right, `%.60s is not a value: put a string in quotes, like "%.60[1]s". tracefold does not support comparing two fields`, right.text)
	}
	return p.comparison(left, op, right)
}

// operand reads a field or a value.
func (p *parser) operand() token {
	t := p.take()
	if t.text == "-" && p.next.kind == number {
		t.kind, t.text = number, "-"+p.take().text
	}
	if t.kind == symbol || t.kind == end {
		p.unexpected(t, "a field or a value")
	}
	return t
}

var keywords = slices.Concat([]string{"true", "false", "nil"}, search.KindNames, search.StatusNames)

func isValue(t token) bool {
	return t.kind == number || t.kind == quoted || slices.Contains(keywords, t.text)
}

var intrinsicNames = strings.Join(slices.Sorted(maps.Keys(Intrinsics)), ", ")

// unsupported are the other intrinsics of TraceQL whose names have no colon. No hint may send their users to an attribute of that name, which would match nothing.
var unsupported = []string{"childCount", string(NestedLeft), string(NestedRight), string(NestedParent), "parent"}

func (p *parser) field(t token) Field {
	f, ok := Intrinsics[t.text]
	if t.kind == attribute {
		f, ok = Attribute(t.scope, t.value)
	}
	switch {
	case t.kind == attribute && t.value == "":
		p.fail(t, "an attribute needs a key")
	case ok && t.kind == attribute && isIntrinsic(t):
		p.fail(t, `%.60s is a field of TraceQL and not an attribute; write it without %[2]s., or for an attribute with that key, write %[2]s."%.60[1]s"`, t.value, t.scope)
	case ok:
	case t.scope == "parent":
		p.fail(t, "tracefold does not support the scope parent; write { the parent's conditions } > { the child's }")
	case t.kind == attribute:
		p.fail(t, "an attribute needs a scope or a dot in front, like span.%.60s, resource.%.60[1]s or .%.60[1]s", t.text)
	case t.kind == word && (strings.Contains(t.text, ":") || slices.Contains(unsupported, t.text)):
		p.fail(t, "tracefold does not support the field %.60s. Besides attributes, it has %s", t.text, intrinsicNames)
	case t.kind == word && !isValue(t):
		p.fail(t, "tracefold does not support the field %.60s here. An attribute is written like span.%.60[1]s, and the other fields are %s",
			t.text, intrinsicNames)
	default:
		p.unexpected(t, "a field, like name or span.http.route")
	}
	return f
}

// isIntrinsic reports whether an attribute's key is written like an intrinsic with a scope, as in span.link:traceID.
func isIntrinsic(t token) bool {
	scope, _, hasColon := strings.Cut(t.value, ":")
	_, isScope := scopes[scope]
	return hasColon && scope != "" && (isScope || scope == "trace") && !strings.Contains(t.text, `"`)
}

// number returns a number as package search reads it, or a duration as a number of nanoseconds.
func (p *parser) number(t token) string {
	if _, err := strconv.ParseFloat(t.text, 64); err == nil {
		return t.text
	}
	d, err := ParseDuration(t.text)
	if err != nil {
		p.fail(t, "%.60s is neither a number nor a duration like 250ms; a string needs quotes", t.text)
	}
	return strconv.FormatInt(int64(d), 10)
}

// ParseDuration reads a duration as Go writes it, such as 1.5s, or with days, weeks or years as Prometheus does.
func ParseDuration(text string) (time.Duration, error) {
	if strings.ContainsAny(text, "dwy") {
		d, err := model.ParseDuration(text)
		return time.Duration(d), err
	}
	return time.ParseDuration(text)
}

func (p *parser) comparison(name token, op search.Comparison, value token) search.Condition {
	if name.text == string(NestedParent) {
		return p.isRoot(op, value)
	}
	f := p.field(name)
	p.show(f)
	c := search.Condition{Field: f.Field, Key: f.Key, Op: op, Value: value.text}
	switch {
	case value.text == "nil":
		return p.presence(c, value)
	case value.kind == quoted:
		c.Type, c.Value = search.String, value.value
	case op == search.Matches || op == search.NotMatches:
		p.fail(value, "%s needs a regular expression in quotes", op)
	case value.kind == number:
		c.Type, c.Value = search.Number, p.number(value)
	case value.text == "true" || value.text == "false":
		c.Type = search.Bool
	case f.Field != search.Kind && f.Field != search.Status:
		p.fail(value, `%s is a kind or a status; as a string it needs quotes, like "%[1]s"`, value.text)
	}
	if err := fit(&c); err != nil {
		p.fail(value, "%s: %v", f.Label, err)
	}
	return c
}

// nameLimits has the length to which each kind of name is shortened when it is counted. A query may give a name as it was sent.
var nameLimits = map[search.Field]int{
	search.Service: record.MaxKeyBytes, RootService: record.MaxKeyBytes, search.Name: record.MaxNameBytes, RootName: record.MaxNameBytes,
}

// fit gives a comparison's value the form that its field takes, and checks the comparison.
func fit(c *search.Condition) error {
	if limit := nameLimits[c.Field]; limit > 0 && mirrored[c.Op] != "" {
		c.Value = span.Shorten(c.Value, limit)
	}
	like := *c // a comparison of package search that follows the same rules
	switch c.Field {
	case search.Duration:
		c.Type, c.Value = search.AsTyped, c.Value+"ns"
		like = *c
	case TraceDuration:
		c.Type, like.Field, like.Value = search.Number, search.Duration, c.Value+"ns"
	case Unscoped:
		like.Field = search.OfSpan
	case Synthetic:
		like.Field = search.Attribute
	case Region, RootName, RootService, TraceID:
		like.Field = search.Name
	}
	if _, err := search.Compile(search.Sought{Query: &search.Query{Spans: &like}}, nil); err != nil {
		return err
	}
	if c.Field == TraceID && mirrored[c.Op] != "" {
		id, err := exact.ParseID(c.Value)
		c.Value = id.String()
		return err
	}
	return nil
}

// presence turns a comparison with nil into a test of whether a span has the field.
func (p *parser) presence(c search.Condition, at token) search.Condition {
	has := search.Condition{Field: c.Field, Key: c.Key, Op: search.Exists}
	switch c.Field {
	case Synthetic:
		has = search.Is(Synthetic, "true")
	case search.ParentID:
		has = not(IsRoot)
	case search.Service, search.Name, search.Kind, search.Status, search.Duration, search.SpanID:
		has = constant(true)
	}
	if c.Op == search.Equal {
		return not(has)
	} else if c.Op != search.NotEqual {
		p.fail(at, "nil takes = or !=")
	}
	return has
}

// IsRoot is the condition that a span has no parent.
var IsRoot = search.Is(search.ParentID, search.NoParent)

func (p *parser) isRoot(op search.Comparison, value token) search.Condition {
	switch string(op) + value.text {
	case "<0", "<=-1", "=-1":
		return IsRoot
	case ">=0", ">-1", "!=-1", ">0":
	default:
		p.fail(value, "tracefold supports only %s < 0, for roots, and %[1]s >= 0", NestedParent)
	}
	return not(IsRoot)
}
