package webui

import (
	"net/http"
	"slices"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/archive"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// tag is the attribute that a page searches for. The list of real traces selects by it, and a waterfall marks its matches by it.
type tag struct {
	key    string // or any
	value  string // as in a values.Tag: "" is any value
	inside bool   // the value may be a part of a longer one
}

func parseTag(r *http.Request) tag {
	t := tag{key: strings.TrimSpace(r.Form.Get("key")), value: r.Form.Get("value"), inside: r.Form.Get("inside") != ""}
	if r.Form.Get("empty") != "" {
		t.value = values.EmptyText
	}
	return t
}

// test returns whether a span of a region has the tag.
func (t tag) test() spanTest {
	if t.key == "" && t.value == "" {
		return func(string, pcommon.Resource, pcommon.InstrumentationScope, ptrace.Span) bool { return true }
	}
	whole := values.Tag{Key: t.key, Value: t.value}
	equals := whole.Test()
	is := func(v pcommon.Value) bool {
		return equals(v) || t.inside && strings.Contains(v.AsString(), whole.Text())
	}
	return func(region string, resource pcommon.Resource, scope pcommon.InstrumentationScope, s ptrace.Span) bool {
		if (t.key == regen.KeyRegion || t.key == regen.KeyCloudRegion) && (t.value == "" || t.value == region) {
			return true
		}
		return slices.ContainsFunc(valuesOf(resource, scope, s, t.key), is)
	}
}

// valuesOf returns a span's values of a key, or of every key if that is empty. It also knows the attributes that intake
// makes of a span's scope, status and events, and a dimension by its other names.
func valuesOf(resource pcommon.Resource, scope pcommon.InstrumentationScope, s ptrace.Span, key string) []pcommon.Value {
	all := slices.Concat(valuesIn(resource.Attributes(), key), valuesIn(s.Attributes(), key), valuesIn(scope.Attributes(), strings.TrimPrefix(key, span.ScopePrefix)))
	made := []detail{{span.KeyScopeName, scope.Name()}, {span.KeyStatusMessage, s.Status().Message()}}
	if key != "" {
		made = append(made, detail{key, archive.Dimension(resource, scope, s, span.DimensionOf(key))})
	}
	for _, e := range s.Events().All() {
		all, made = append(all, valuesIn(e.Attributes(), key)...), append(made, detail{span.KeyEventName, e.Name()})
	}
	for _, l := range s.Links().All() {
		all = append(all, valuesIn(l.Attributes(), key)...)
	}
	for _, d := range made {
		if (key == "" || d[0] == key) && d[1] != "" {
			all = append(all, pcommon.NewValueStr(d[1]))
		}
	}
	return all
}

func valuesIn(m pcommon.Map, key string) (all []pcommon.Value) {
	for k, v := range m.All() {
		if key == "" || k == key {
			all = append(all, v)
		}
	}
	return all
}
