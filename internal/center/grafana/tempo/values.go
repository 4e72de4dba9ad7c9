package tempo

import (
	"math"
	"strconv"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/viewer"
	"tracefold/internal/span"
	"tracefold/internal/span/search"
	"tracefold/internal/span/search/traceql"
)

// keyValue is an attribute or a label, as OTLP's JSON has it.
type keyValue struct {
	Key   string         `json:"key"`
	Value map[string]any `json:"value"`
}

func textPair(key, value string) keyValue { return pair(key, pcommon.NewValueStr(value)) }

// pair writes an array, a map or bytes as text, which Grafana's tables can show. So it does a number that JSON cannot hold.
func pair(key string, v pcommon.Value) keyValue {
	name, value := "stringValue", any(v.AsString())
	switch {
	case v.Type() == pcommon.ValueTypeInt:
		name, value = "intValue", strconv.FormatInt(v.Int(), 10)
	case v.Type() == pcommon.ValueTypeBool:
		name, value = "boolValue", v.Bool()
	case v.Type() == pcommon.ValueTypeDouble && math.Abs(v.Double()) <= math.MaxFloat64:
		name, value = "doubleValue", v.Double()
	}
	return keyValue{key, map[string]any{name: value}}
}

// scopeNames are TraceQL's, in the order in which answers list them.
var scopeNames = []search.Field{search.OfProcess, search.OfSpan, search.OfEvent, search.OfLink, search.OfLibrary}

// attributesOf returns a span's attributes in a scope.
func attributesOf(at viewer.Located, scope search.Field) []pcommon.Map {
	if scope == traceql.Unscoped {
		return []pcommon.Map{at.Span.Attributes(), at.Resource.Attributes()}
	}
	return search.AttributesOf(scope, at.Resource, at.Scope, at.Span)
}

// isPlaceholder reports whether a value stands for one that was not kept.
func isPlaceholder(v pcommon.Value) bool { return strings.HasPrefix(v.Str(), "[tracefold: ") }

func exampleOf(at viewer.Located) archive.Example {
	return archive.Example{Region: at.Region, Resource: at.Resource, Scope: at.Scope, Span: at.Span}
}

func kindName[K ~uint8 | ~int32](k K) string {
	if k < 0 || int(k) >= len(search.KindNames) {
		k = 0
	}
	return search.KindNames[k]
}

// valuesOf returns a span's values of a field. It returns none for the fields that an answer has in places of their own: names, ids and durations.
func valuesOf(at viewer.Located, f traceql.Field) (values []pcommon.Value) {
	add := func(text string) {
		if text != "" {
			values = append(values, pcommon.NewValueStr(text))
		}
	}
	switch {
	case f.Field == search.Service:
		add(archive.ServiceOf(at.Resource))
	case f.Field == traceql.Region:
		add(at.Region)
	case f.Field == search.Kind:
		add(kindName(at.Span.Kind()))
	case f.Field == search.Status:
		add(search.StatusNames[exampleOf(at).Status()])
	case f.Field == traceql.Synthetic:
		f.Field, f.Key = search.OfProcess, traceql.KeySynthetic
	case f.Key == span.KeyStatusMessage:
		add(at.Span.Status().Message())
	case f.Key == span.KeyScopeName && f.Field == search.OfLibrary:
		add(at.Scope.Name())
	case f.Key == span.KeyEventName && f.Field == search.OfEvent:
		for _, e := range at.Span.Events().All() {
			add(e.Name())
		}
	}
	for _, attributes := range attributesOf(at, f.Field) {
		if v, ok := attributes.Get(f.Key); ok {
			values = append(values, v)
		}
	}
	return values
}
