package otlpfile

import (
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"
)

func TestInternalIsAKindOfSpanAndAFailedStatus(t *testing.T) {
	request, err := AppendProto(nil, []byte(`{"resourceSpans":[{"scopeSpans":[{"spans":[{"kind":"INTERNAL","status":{"code":"INTERNAL"}}]}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	td, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
	if err != nil {
		t.Fatal(err)
	}
	if s := td.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0); s.Kind() != ptrace.SpanKindInternal || s.Status().Code() != ptrace.StatusCodeError {
		t.Errorf("the kind is %v, and the status %v", s.Kind(), s.Status().Code())
	}
}
