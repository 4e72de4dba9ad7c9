package search

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// test is a compiled Condition.
type test struct {
	passes func(*record.View) bool
	plan   Plan
	cost   int // cheaper tests go first
}

var places = map[Field]record.Places{
	Attribute: record.Anywhere, OfSpan: record.OnSpan, OfProcess: record.OnResource,
	OfLibrary: record.OnScope, OfEvent: record.OnEvents, OfLink: record.OnLinks,
}

const keyService = "service.name"

func (c *compiler) condition(cond *Condition) (test, error) {
	if c.conditions++; c.conditions > MaxConditions {
		return test{}, fmt.Errorf("a query may have %d conditions", MaxConditions)
	}
	compares, forms := cond.Field != "" || cond.Key != "" || cond.Op != "" || cond.Type != "" || cond.Value != "", 0
	for _, has := range []bool{compares, len(cond.All) > 0, len(cond.Any) > 0, cond.Not != nil} {
		if has {
			forms++
		}
	}
	switch {
	case forms > 1:
		return test{}, errors.New("a condition has only one of all, any, not and a comparison")
	case cond.Any != nil && len(cond.Any) == 0:
		return test{}, errors.New("any needs at least one condition")
	case compares:
		return c.comparison(*cond)
	case cond.Not != nil:
		inner, err := c.condition(cond.Not)
		return test{passes: func(v *record.View) bool { return !inner.passes(v) }, cost: inner.cost}, err
	case len(cond.Any) > 0:
		return c.list(cond.Any, true, anyOf)
	}
	return c.list(cond.All, false, allOf)
}

// list returns a test that gives decisive as soon as one of some conditions does.
func (c *compiler) list(conditions []Condition, decisive bool, join func(...Plan) Plan) (whole test, _ error) {
	var tests []test
	var plans []Plan
	for i := range conditions {
		t, err := c.condition(&conditions[i])
		if err != nil {
			return whole, err
		}
		tests, plans, whole.cost = append(tests, t), append(plans, t.plan), max(whole.cost, t.cost)
	}
	slices.SortStableFunc(tests, func(a, b test) int { return a.cost - b.cost })
	whole.plan = join(plans...)
	whole.passes = func(v *record.View) bool {
		for i := range tests {
			if tests[i].passes(v) == decisive {
				return decisive
			}
		}
		return !decisive
	}
	return whole, nil
}

func (c *compiler) comparison(cond Condition) (test, error) {
	cond.Op = cmp.Or(cond.Op, Equal)
	in, isAttribute := places[cond.Field]
	switch {
	case !utf8.ValidString(cond.Key) || !utf8.ValidString(cond.Value):
		return test{}, errors.New("keys and values must be UTF-8")
	case (cond.Op == Matches || cond.Op == NotMatches) && !c.growth.Add(cond.Value, MaxPatternGrowth):
		return test{}, fmt.Errorf("repeats and classes may add %d characters to a query's regular expressions", MaxPatternGrowth)
	case cond.Field == Attribute && strings.HasPrefix(cond.Key, span.ScopePrefix): // as models and pages name a scope's attribute
		cond.Field, cond.Key = OfLibrary, strings.TrimPrefix(cond.Key, span.ScopePrefix)
		return c.attribute(cond, record.OnScope)
	case isAttribute:
		return c.attribute(cond, in)
	case (cond.Key != "") != (cond.Field == Dimension):
		return test{}, fmt.Errorf("a dimension needs a key, and only it and an attribute take one; the field is %.40q", cond.Field)
	}
	switch cond.Field {
	case Dimension:
		return c.dimension(cond)
	case Service:
		return text(cond, keyService, func(v *record.View) string { return v.Service })
	case Name:
		return text(cond, record.NameKey, (*record.View).Name)
	case Kind:
		return oneOf(cond, KindNames, func(v *record.View) int { return int(v.Kind) })
	case Status:
		t, err := oneOf(cond, StatusNames, func(v *record.View) int { return int(v.Status()) })
		if t.cost = 2; cond.Op == Equal && cond.Value == StatusNames[span.StatusError] {
			t.plan = classPlan(record.OfFailed)
		}
		return t, err
	case Duration:
		return duration(cond)
	case SpanID:
		return id(cond, func(v *record.View) uint64 { return v.ID })
	case ParentID:
		return id(cond, func(v *record.View) uint64 { return v.Parent })
	}
	return test{}, fmt.Errorf("there is no field %.40q", cond.Field)
}

func (c *compiler) attribute(cond Condition, in record.Places) (test, error) {
	want, err := compare(cond)
	if err != nil {
		return test{}, err
	}
	if c.drops(cond.Key) { // the index may be older than the setting, and must not be asked
		return test{passes: func(*record.View) bool { return false }, plan: anyOf()}, nil
	}
	passes := func(_ string, value record.Scalar) bool { return want.passes(value) }
	t := test{passes: func(v *record.View) bool { return v.Has(in, cond.Key, passes) }, plan: want.plan(cond.Key), cost: 1}
	if want.value.whole != nil {
		inside, whole := t.passes, want.value.wholeTest(cond.Field, cond.Key)
		t.passes, t.plan = func(v *record.View) bool { return inside(v) || whole.passes(v) }, anyOf(t.plan, whole.plan)
	}
	if has := t.passes; want.negated {
		always := func(string, record.Scalar) bool { return true }
		t.passes, t.plan = func(v *record.View) bool { return v.Has(in, cond.Key, always) && !has(v) }, Plan{}
	}
	return t, nil
}

// verbatim are the default dimensions whose value is always that of some attribute. The others may be folded or put together.
var verbatim = []string{span.DimNamespace, span.DimEnvironment, span.DimVersion, span.DimMethod, span.DimHTTPStatus, span.DimError, span.DimDBSystem}

func (c *compiler) dimension(cond Condition) (test, error) {
	added := !slices.Contains(span.DefaultDimensions, cond.Key)
	t, err := text(cond, "", func(v *record.View) string { return v.Dimension(cond.Key, added) })
	t.plan, t.cost = Plan{}, 3
	// An array's elements are joined by commas, and a long or damaged value is changed.
	if dropped := c.drops(cond.Key); !dropped && cond.Op == Equal && cond.Value != "" && !strings.ContainsAny(cond.Value, ",…\ufffd") &&
		(added || slices.Contains(verbatim, cond.Key)) {
		want, _ := compare(Condition{Op: Equal, Value: cond.Value}) // any text is valid
		t.plan = want.plan(cond.Key)
		for source := range span.AllSources() {
			if source != cond.Key && span.MayFeed(source, cond.Key) && !c.drops(source) {
				t.plan = anyOf(t.plan, want.plan(source))
			}
		}
	}
	return t, err
}

// text compares a field that has one string, whose term is under key.
func text(cond Condition, key string, get func(*record.View) string) (test, error) {
	if cond.Type = cmp.Or(cond.Type, String); cond.Type != String || cond.Op == Exists {
		return test{}, fmt.Errorf("%s can only be compared with a string", cond.Field)
	}
	want, err := compare(cond)
	return test{plan: want.plan(key), passes: func(v *record.View) bool {
		return want.passes(record.Scalar{Type: span.TypeString, Text: get(v)}) != want.negated
	}}, err
}

// id compares the id of a span or of its parent. The index knows neither.
func id(cond Condition, get func(*record.View) uint64) (test, error) {
	want, err := strconv.ParseUint(cond.Value, 16, 64)
	if err != nil || cond.Op != Equal && cond.Op != NotEqual {
		return test{}, errors.New("a span's id takes = or != and 16 hex digits")
	}
	equal := cond.Op == Equal
	return test{passes: func(v *record.View) bool { return (get(v) == want) == equal }}, nil
}

func oneOf(cond Condition, names []string, get func(*record.View) int) (test, error) {
	want := slices.Index(names, cond.Value)
	if want < 0 || cond.Op != Equal && cond.Op != NotEqual {
		return test{}, fmt.Errorf("%s takes = or != and one of %s", cond.Field, strings.Join(names, ", "))
	}
	equal := cond.Op == Equal
	return test{passes: func(v *record.View) bool { return (get(v) == want) == equal }}, nil
}

func duration(cond Condition) (t test, _ error) {
	want, err := time.ParseDuration(cond.Value)
	accepts := orders[cond.Op]
	if err != nil || want < 0 || accepts == nil {
		return t, errors.New("a duration takes =, !=, <, <=, > or >= and a value like 250ms")
	}
	t.passes = func(v *record.View) bool { return accepts(cmp.Compare(time.Duration(max(v.End-v.Start, 0)), want)) }
	if !accepts(-1) {
		if t.plan = (Plan{Op: PlanLongest, Longest: want}); want >= record.SlowSpan {
			t.plan = allOf(t.plan, classPlan(record.OfSlow))
		}
	}
	return t, nil
}
