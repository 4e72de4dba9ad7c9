package search

import (
	"slices"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span/record"
)

// wholeTest returns the test for an array or a map that equals v as a whole. The index and a record.View know only the values inside
// one. So a few of those narrow the search, and only the spans that have them all are decoded.
func (v Value) wholeTest(field Field, key string) test {
	const few = 4
	parts := scalarsIn(v.whole)
	parts = parts[:min(len(parts), few)]
	var plans []Plan
	for _, part := range parts {
		plans = append(plans, part.plan(key))
	}
	return test{plan: allOf(plans...), passes: func(view *record.View) bool {
		lacks := func(part Value) bool {
			return !view.Has(places[field], key, func(_ string, s record.Scalar) bool { return part.isScalar(s) })
		}
		return !slices.ContainsFunc(parts, lacks) && v.isWholeIn(view.Request(), field, key)
	}}
}

// isWholeIn looks at the one span of a request.
func (v Value) isWholeIn(request []byte, field Field, key string) bool {
	td, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
	if err != nil || td.SpanCount() != 1 {
		return false
	}
	resource := td.ResourceSpans().At(0)
	scope := resource.ScopeSpans().At(0)
	for _, attributes := range AttributesOf(field, resource.Resource(), scope.Scope(), scope.Spans().At(0)) {
		for its, value := range attributes.All() {
			if (key == "" || key == its) && v.isWhole(value) {
				return true
			}
		}
	}
	return false
}

// AttributesOf returns a decoded span's attributes in the places that a field stands for.
func AttributesOf(field Field, resource pcommon.Resource, scope pcommon.InstrumentationScope, s ptrace.Span) (all []pcommon.Map) {
	in := places[field]
	if in&record.OnSpan != 0 {
		all = append(all, s.Attributes())
	}
	if in&record.OnResource != 0 {
		all = append(all, resource.Attributes())
	}
	if in&record.OnScope != 0 {
		all = append(all, scope.Attributes())
	}
	for i := 0; in&record.OnEvents != 0 && i < s.Events().Len(); i++ {
		all = append(all, s.Events().At(i).Attributes())
	}
	for i := 0; in&record.OnLinks != 0 && i < s.Links().Len(); i++ {
		all = append(all, s.Links().At(i).Attributes())
	}
	return all
}
