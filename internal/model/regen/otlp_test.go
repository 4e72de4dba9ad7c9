package regen_test

import (
	"reflect"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

func TestOTLPMarksSpansAndRestoresTheirParts(t *testing.T) {
	text := func(key, value string) span.Attr { return span.Attr{Pair: span.NewPair(key, span.TypeString, value)} }
	s := span.Span{ID: 1, Parent: 2, Start: 10, End: 30, Op: span.NewOp("shop", "pay", span.KindServer), Status: span.StatusError,
		Resource: span.NewResource([]*span.Pair{text("cloud.region", "sent").Pair, text("pod", "a").Pair}),
		Attrs: []span.Attr{text(span.KeyExceptionType, "Timeout"), text(span.KeyScopeName, "sdk"), text(span.KeyStatusMessage, "late"),
			text(span.KeyEventName, "retry"), text(span.KeyEventName, "exception"), {Pair: span.NewOpaquePair("size", span.TypeInt)}}}
	td := ptrace.NewTraces()
	regen.OTLP(&regen.Trace{ID: span.TraceID{9}, Fragment: true, Spans: []regen.Span{{Span: s, Region: "r1", Coarsened: true, Fragment: true}}}, td)

	resource := td.ResourceSpans().At(0)
	scope := resource.ScopeSpans().At(0)
	out := scope.Spans().At(0)
	got := []any{resource.Resource().Attributes().AsRaw(), scope.Scope().Name(), out.Attributes().AsRaw(), out.Status().Message(),
		out.Events().At(0).Name(), out.Events().At(1).Attributes().AsRaw(), out.ParentSpanID().String(), out.Status().Code()}
	want := []any{map[string]any{"service.name": "shop", "cloud.region": "sent", "tracefold.region": "r1", "pod": "a", "tracefold.synthetic": true}, "sdk",
		map[string]any{"size": "[tracefold: other int]", "tracefold.coarsened": true, "tracefold.fragment": true}, "late",
		"retry", map[string]any{"exception.type": "Timeout"}, "0000000000000002", ptrace.StatusCodeError}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}
}

func TestBatcherSplitsOnlyTracesThatAreTooLarge(t *testing.T) {
	var got [][2]int
	b := regen.NewBatcher(4, func(line []byte) error {
		td, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(line)
		got = append(got, [2]int{td.SpanCount(), td.ResourceSpans().Len()})
		return err
	})
	for _, n := range []int{1, 2, 3, 9} {
		trace := regen.Trace{Spans: make([]regen.Span, n)}
		for i := range trace.Spans {
			trace.Spans[i].Op = span.NewOp("shop", "pay", span.KindServer)
		}
		if err := b.Add(&trace); err != nil {
			t.Fatal(err)
		}
	}
	if err := b.Flush(); err != nil || !reflect.DeepEqual(got, [][2]int{{3, 1}, {3, 1}, {4, 1}, {4, 1}, {1, 1}}) {
		t.Errorf("requests of %v spans and resources (%v)", got, err)
	}
}
