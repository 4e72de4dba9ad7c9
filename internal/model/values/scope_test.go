package values_test

import (
	"context"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/model/regen"
	"tracefold/internal/model/values"
	"tracefold/internal/span/record"
)

func TestASearchFindsTheAttributesOfAScope(t *testing.T) {
	td := ptrace.NewTraces()
	scopes := td.ResourceSpans().AppendEmpty().ScopeSpans()
	for i, team := range []string{"x", "y", "x", "x", "secret"} {
		scope := scopes.AppendEmpty()
		scope.Scope().Attributes().PutStr(map[bool]string{false: "team", true: "token"}[i == 4], team)
		scope.Scope().Attributes().PutStr("http.route", "/no/dimension")
		scope.Spans().AppendEmpty().SetTraceID([16]byte{1, byte(i)})
	}
	f := fit(t, expand(t, record.NewExpander([]string{"token"}), td), fitOptions{})
	for tag, want := range map[values.Tag]int{{Key: "team", Value: "x"}: 3, {Key: "team", Value: "z"}: 0, {Key: "token"}: 0} {
		if found, unknown := f.find(regen.Query{Tags: []values.Tag{tag}}); len(found) != want || len(unknown) > 0 {
			t.Errorf("%v: %d traces, want %d; unknown: %q", tag, len(found), want, unknown)
		}
	}
	var export strings.Builder
	lines := regen.NewBatcher(100, func(line []byte) error { export.Write(line); return nil })
	check(t, regen.Traces(context.Background(), f.sources(), regen.Query{}, lines.Add))
	check(t, lines.Flush())
	back, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces([]byte(export.String()))
	check(t, err)
	ofX := 0
	for _, scope := range back.ResourceSpans().At(0).ScopeSpans().All() {
		if team, ok := scope.Scope().Attributes().Get("team"); ok && team.Str() == "x" {
			ofX += scope.Spans().Len()
		}
		if scope.Spans().At(0).Attributes().Len() > 0 {
			t.Errorf("a span has %v", scope.Spans().At(0).Attributes().AsRaw())
		}
	}
	if ofX != 3 {
		t.Errorf("%d spans are exported under the scope of team x", ofX)
	}
}

func TestASearchFindsLongKeys(t *testing.T) {
	for _, size := range []int{235, 236, 256, 257, 300} {
		ofScope, ofSpan := strings.Repeat("k", size), strings.Repeat("s", size)
		td := ptrace.NewTraces()
		scope := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty()
		scope.Scope().Attributes().PutStr(ofScope, "v")
		s := scope.Spans().AppendEmpty()
		s.SetTraceID([16]byte{1})
		s.Attributes().PutStr(ofSpan, "v")
		f := fit(t, expand(t, record.NewExpander(nil), td), fitOptions{})
		for key, want := range map[string]int{ofScope: 1, ofSpan: 1, ofScope + "x": 0, ofSpan + "x": 0} {
			if found, unknown := f.find(regen.Query{Tags: []values.Tag{{Key: key, Value: "v"}}}); len(found) != want || len(unknown) > 0 {
				t.Errorf("%.1s of %d bytes: %d traces, want %d; unknown: %q", key, len(key), len(found), want, unknown)
			}
		}
	}
}
