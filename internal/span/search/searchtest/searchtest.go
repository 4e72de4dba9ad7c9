// Package searchtest draws queries, and answers them by a plain scan of the requests that a test has sent.
// It decodes those with the Collector's pdata, and shares no matching code with package search.
package searchtest

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
	"tracefold/internal/span/pspan"
	"tracefold/internal/span/search"
)

// Sent is the spans that were sent. Add is safe for concurrent use.
type Sent struct {
	// AllOperators has Draw use the operators <, << and ~ as well.
	AllOperators bool

	mu     sync.Mutex
	spans  []*sentSpan
	traces map[string][]*sentSpan
}

type sentSpan struct {
	ptrace.Span
	region, service string
	row             *span.Row
	values          []value
}

// value is a string, a number or a boolean, with the attribute that it is in.
type value struct {
	pcommon.Value
	place search.Field
	key   string
}

func (s *sentSpan) add(place search.Field, key string, v pcommon.Value) {
	switch v.Type() {
	case pcommon.ValueTypeEmpty:
	case pcommon.ValueTypeSlice:
		for _, element := range v.Slice().All() {
			s.add(place, key, element)
		}
	case pcommon.ValueTypeMap:
		for _, element := range v.Map().All() {
			s.add(place, key, element)
		}
	case pcommon.ValueTypeBytes:
		s.add(place, key, pcommon.NewValueStr(v.AsString()))
	default:
		s.values = append(s.values, value{v, place, key})
	}
}

func (s *sentSpan) addAll(place search.Field, attributes pcommon.Map, madeKey, made string) {
	for key, v := range attributes.All() {
		s.add(place, key, v)
	}
	if made != "" {
		s.add(place, madeKey, pcommon.NewValueStr(made))
	}
}

// Add records what a region was sent. Every resource must name its service.
func (s *Sent) Add(region string, td ptrace.Traces) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.traces == nil {
		s.traces = map[string][]*sentSpan{}
	}
	for _, rs := range td.ResourceSpans().All() {
		service, _ := rs.Resource().Attributes().Get("service.name")
		for _, ss := range rs.ScopeSpans().All() {
			for _, sp := range ss.Spans().All() {
				one := &sentSpan{Span: sp, region: region, service: service.Str()}
				one.row, _ = pspan.Row(span.NewOp("", "", span.Kind(sp.Kind())), rs.Resource(), sp, nil)
				one.addAll(search.OfSpan, sp.Attributes(), span.KeyStatusMessage, sp.Status().Message())
				one.addAll(search.OfProcess, rs.Resource().Attributes(), "", "")
				one.addAll(search.OfLibrary, ss.Scope().Attributes(), span.KeyScopeName, ss.Scope().Name())
				for _, e := range sp.Events().All() {
					one.addAll(search.OfEvent, e.Attributes(), span.KeyEventName, e.Name())
				}
				for _, l := range sp.Links().All() {
					one.addAll(search.OfLink, l.Attributes(), "", "")
				}
				id := sp.TraceID().String()
				s.spans, s.traces[id] = append(s.spans, one), append(s.traces[id], one)
			}
		}
	}
}

// Case is a search, with the sorted ids of the traces that it must find.
type Case struct {
	Query    *search.Query
	From, To time.Time
	Regions  []string
	Want     []string
}

type (
	predicate func(*sentSpan) bool
	selector  func(trace []*sentSpan) []*sentSpan
)

// drawing draws the parts of one Case. Most are taken from one trace, so that they can hold together.
type drawing struct {
	*Sent
	*rand.Rand
	Case
	trace []*sentSpan
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

// Draw returns a search for some of what was sent.
func (s *Sent) Draw(rng *rand.Rand) Case {
	first := pick(rng, s.spans...)
	d := drawing{Sent: s, Rand: rng, trace: s.traces[first.TraceID().String()]}
	if rng.IntN(4) == 0 {
		d.From = first.EndTimestamp().AsTime().Add(-pick(rng, 0, time.Second, time.Minute))
		d.To = first.EndTimestamp().AsTime().Add(pick(rng, 0, 1, 5*time.Second))
	}
	if rng.IntN(6) == 0 {
		d.Regions = []string{first.region}
	}
	var selects selector
	d.Query, selects = d.query(rng.IntN(3))
	for id, trace := range s.traces {
		if len(selects(trace)) > 0 {
			d.Want = append(d.Want, id)
		}
	}
	slices.Sort(d.Want)
	return d.Case
}

func (d *drawing) query(depth int) (*search.Query, selector) {
	if depth == 0 {
		c, passes := d.condition(pick(d.Rand, d.trace...), d.IntN(3))
		return &search.Query{Spans: &c}, func(trace []*sentSpan) []*sentSpan {
			return slices.DeleteFunc(slices.Clone(trace), func(s *sentSpan) bool {
				end := s.EndTimestamp().AsTime()
				return !passes(s) || d.Regions != nil && s.region != d.Regions[0] || !d.From.IsZero() && (end.Before(d.From) || !end.Before(d.To))
			})
		}
	}
	left, ofLeft := d.query(d.IntN(depth))
	right, ofRight := d.query(d.IntN(depth))
	op := pick(d.Rand, search.Both, search.Either, search.Child, search.Descendant)
	if d.AllOperators && d.IntN(2) == 0 {
		op = pick(d.Rand, search.Parent, search.Ancestor, search.Sibling)
	}
	return search.Join(left, op, right), func(trace []*sentSpan) []*sentSpan {
		l, r := ofLeft(trace), ofRight(trace)
		if op == search.Both && (len(l) == 0 || len(r) == 0) {
			return nil
		} else if op == search.Both || op == search.Either {
			return append(l, r...)
		}
		return slices.DeleteFunc(r, func(s *sentSpan) bool {
			return !slices.ContainsFunc(l, func(other *sentSpan) bool {
				switch op {
				case search.Sibling:
					return other.SpanID() != s.SpanID() && other.ParentSpanID() == s.ParentSpanID() && !s.ParentSpanID().IsEmpty()
				case search.Parent, search.Ancestor:
					return isBelow(trace, other, s, op == search.Parent)
				}
				return isBelow(trace, s, other, op == search.Child)
			})
		})
	}
}

func isBelow(trace []*sentSpan, s, above *sentSpan, directly bool) bool {
	i := slices.IndexFunc(trace, func(parent *sentSpan) bool { return parent.SpanID() == s.ParentSpanID() })
	return i >= 0 && (trace[i] == above || !directly && isBelow(trace, trace[i], above, false))
}

// condition draws one that has to do with a span.
func (d *drawing) condition(like *sentSpan, depth int) (search.Condition, predicate) {
	if depth > 0 {
		a, first := d.condition(like, depth-1)
		b, second := d.condition(pick(d.Rand, like, like, pick(d.Rand, d.spans...)), d.IntN(depth))
		switch d.IntN(5) {
		case 0:
			return search.Condition{Any: []search.Condition{a, b}}, func(s *sentSpan) bool { return first(s) || second(s) }
		case 1:
			return search.Condition{All: []search.Condition{a, {Not: &b}}}, func(s *sentSpan) bool { return first(s) && !second(s) }
		}
		return search.Condition{All: []search.Condition{a, b}}, func(s *sentSpan) bool { return first(s) && second(s) }
	}
	took := func(s *sentSpan) time.Duration {
		return max(s.EndTimestamp().AsTime().Sub(s.StartTimestamp().AsTime()), 0)
	}
	switch d.IntN(16) {
	case 0:
		return search.Is(search.Service, like.service), func(s *sentSpan) bool { return s.service == like.service }
	case 1:
		return search.Is(search.Name, like.Name()), func(s *sentSpan) bool { return s.Name() == like.Name() }
	case 2:
		return search.Is(search.Kind, strings.ToLower(like.Kind().String())), func(s *sentSpan) bool { return s.Kind() == like.Kind() }
	case 3, 4:
		return search.Is(search.Status, "error"), func(s *sentSpan) bool { return pspan.Failed(s.Span) }
	case 5, 6:
		return search.Condition{Field: search.Duration, Op: search.AtLeast, Value: took(like).String()}, func(s *sentSpan) bool { return took(s) >= took(like) }
	case 7:
		return search.Condition{Field: search.Duration, Op: search.Less, Value: took(like).String()}, func(s *sentSpan) bool { return took(s) < took(like) }
	case 8:
		key := span.DimRoute
		if len(like.row.Dimensions) > 0 {
			key = pick(d.Rand, like.row.Dimensions...).Key
		}
		return search.Condition{Field: search.Dimension, Key: key, Value: like.row.Value(key)}, func(s *sentSpan) bool { return s.row.Value(key) == like.row.Value(key) }
	}
	return d.attribute(pick(d.Rand, like.values...))
}

func (v value) isNumber() bool {
	return v.Type() == pcommon.ValueTypeInt || v.Type() == pcommon.ValueTypeDouble
}

func (v value) number() float64 { return float64(v.Int()) + v.Double() }

func (v value) text() string {
	if v.Type() == pcommon.ValueTypeDouble {
		return strconv.FormatFloat(v.Double(), 'f', -1, 64)
	}
	return v.AsString()
}

func (v value) typ() search.Type {
	if v.isNumber() {
		return search.Number
	}
	return map[pcommon.ValueType]search.Type{pcommon.ValueTypeStr: search.String, pcommon.ValueTypeBool: search.Bool}[v.Type()]
}

func (d *drawing) attribute(like value) (search.Condition, predicate) {
	c := search.Condition{Field: pick(d.Rand, like.place, like.place, search.Attribute, search.Attribute, search.OfSpan), Key: pick(d.Rand, like.key, like.key, ""), Value: like.text()}
	passes := func(v value) bool { return v.text() == like.text() }
	switch form := d.IntN(10); {
	case form == 0 || len(c.Value) > 500:
		c.Key, c.Op, c.Value, passes = like.key, search.Exists, "", func(value) bool { return true }
	case form == 1:
		c.Key, c.Op = like.key, search.NotEqual
	case form == 2 && like.isNumber():
		c.Op, passes = search.Greater, func(v value) bool { return v.isNumber() && v.number() > like.number() }
	case form == 2:
		prefix := fmt.Sprintf("%.6s", c.Value)
		c.Op, c.Value = search.Matches, regexp.QuoteMeta(prefix)+".*"
		passes = func(v value) bool { return v.typ() == search.String && strings.HasPrefix(v.Str(), prefix) }
	case form < 6:
		c.Type, passes = like.typ(), func(v value) bool { return v.typ() == like.typ() && v.text() == like.text() }
	}
	return c, func(s *sentSpan) (found bool) {
		present := false
		for _, v := range s.values {
			if (c.Field == search.Attribute || c.Field == v.place) && (c.Key == "" || c.Key == v.key) {
				present, found = true, found || passes(v)
			}
		}
		return present && found != (c.Op == search.NotEqual)
	}
}
