package record

import (
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
	"tracefold/internal/span/otlpfile"
)

// withoutIDs is the first span of everything, without its ids.
func withoutIDs(change func(ptrace.ResourceSpans, ptrace.Span)) ptrace.Traces {
	td := everything()
	resource := td.ResourceSpans().At(0)
	spans := resource.ScopeSpans().At(0).Spans()
	spans.RemoveIf(func(s ptrace.Span) bool { return s.EndTimestamp() > 1e18 })
	s := spans.At(0)
	s.SetTraceID(pcommon.TraceID{})
	s.SetSpanID(pcommon.SpanID{})
	change(resource, s)
	return td
}

func asItIs(ptrace.ResourceSpans, ptrace.Span) {}

// fingerprintOf returns the fingerprint that a shard gives the first span of a request.
func fingerprintOf(request []byte, dropKeys ...string) span.Fingerprint {
	var all []span.Fingerprint
	must(0, NewExpander(dropKeys).Spans(request, func(id span.TraceID, s *span.Span) {
		all = append(all, new(s.Skeleton()).Fingerprint(id, s.Content))
	}))
	return all[0]
}

func TestSpansWithoutIDsDifferByAnythingThatWasSent(t *testing.T) {
	type (
		R = ptrace.ResourceSpans
		S = ptrace.Span
	)
	array := func(values ...any) func(R, S) {
		return func(_ R, s S) { must(0, s.Attributes().PutEmptySlice("array").FromRaw(values)) }
	}
	seen := map[span.Fingerprint]string{}
	for name, change := range map[string]func(R, S){
		"nothing":           asItIs,
		"host":              func(r R, _ S) { r.Resource().Attributes().PutStr("host.name", "h") },
		"scope's version":   func(r R, _ S) { r.ScopeSpans().At(0).Scope().SetVersion("2") },
		"attribute":         func(_ R, s S) { s.Attributes().PutStr("host.name", "h") },
		"dropped attribute": func(_ R, s S) { s.Attributes().PutStr("private", "other") },
		"zero":              func(_ R, s S) { s.Attributes().PutInt("empty", 0) },
		"false":             func(_ R, s S) { s.Attributes().PutBool("empty", false) },
		"empty text":        func(_ R, s S) { s.Attributes().PutStr("empty", "") },
		"array":             array("a", "b"),
		"array's order":     array("b", "a"),
		"parent":            func(_ R, s S) { s.SetParentSpanID(pcommon.SpanID{9}) },
		"message":           func(_ R, s S) { s.Status().SetMessage("other") },
		"event's time":      func(_ R, s S) { s.Events().At(0).SetTimestamp(6) },
		"empty event":       func(_ R, s S) { s.Events().AppendEmpty() },
		"link":              func(_ R, s S) { s.Links().At(0).SetSpanID(pcommon.SpanID{9}) },
		"trace id alone":    func(_ R, s S) { s.SetTraceID(pcommon.TraceID{1}) },
		"span id alone":     func(_ R, s S) { s.SetSpanID(pcommon.SpanID{1}) },
		"span id and host": func(r R, s S) {
			s.SetSpanID(pcommon.SpanID{1})
			r.Resource().Attributes().PutStr("host.name", "h")
		},
	} {
		fp := fingerprintOf(marshal(withoutIDs(change)), "private")
		if other, ok := seen[fp]; ok {
			t.Errorf("a change of %q and one of %q give the same fingerprint", name, other)
		}
		seen[fp] = name
	}
}

func TestASpanWithoutIDsIsKnownHoweverItIsSentAgain(t *testing.T) {
	first := marshal(withoutIDs(asItIs))
	want := fingerprintOf(first)
	if stored := (span.Fingerprint{Hash: 0x6bea255c60fdb8d6, Check: 0x7121}); want != stored {
		t.Errorf("the fingerprint is %#v, and releases have stored %#v", want, stored)
	}
	withCookie := marshal(withoutIDs(func(_ ptrace.ResourceSpans, s ptrace.Span) { s.Attributes().PutStr("cookie", "a=b") }))
	if fingerprintOf(withCookie) != fingerprintOf(withCookie, "cookie") {
		t.Error("a credential is hashed if its key is dropped")
	}
	inJSON := must(new(ptrace.JSONMarshaler).MarshalTraces(withoutIDs(asItIs)))
	for name, got := range map[string]span.Fingerprint{
		"in JSON":                     fingerprintOf(must(otlpfile.AppendProto(nil, inJSON))),
		"to an edge that drops a key": fingerprintOf(first, "private"),
		"with attributes in another order": fingerprintOf(marshal(withoutIDs(func(_ ptrace.ResourceSpans, s ptrace.Span) {
			s.Attributes().Remove("int")
			s.Attributes().PutInt("int", -7)
		}))),
		"in a larger batch": fingerprintOf(marshal(withoutIDs(func(r ptrace.ResourceSpans, _ ptrace.Span) {
			r.ScopeSpans().At(0).Spans().AppendEmpty().SetName("next")
			r.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		}))),
	} {
		if got != want {
			t.Errorf("sent again %s, it has another fingerprint", name)
		}
	}
	zeros := make([]byte, 16)
	if fingerprintOf(spanRequest(textField(5, "op"))) != fingerprintOf(spanRequest(field(15), textField(5, "op"), field(4), field(1, zeros), field(2, zeros[:8]))) {
		t.Error("fields with their default values change the fingerprint")
	}
}

func TestASpanWithoutIDsKeepsItsFlagsAndContentWhenSetAside(t *testing.T) {
	var loose Loose
	var want span.Span
	must(0, NewExpander(nil).Spans(marshal(withoutIDs(asItIs)), func(id span.TraceID, s *span.Span) {
		want = *s
		loose.AddSpan(id, s)
	}))
	var got span.Span
	slice := must(AppendSlice(nil, framesOf(loose.Frame(0)), AllPartitions(), nil))
	must(0, NewDecoder().Runs(slice, new(Spans).Each(func(_ span.TraceID, s *span.Span) { got = *s }), nil))
	if got.Content == 0 || got.Content != want.Content || got.Flags != span.LocalParent || len(got.Attrs) != len(want.Attrs) {
		t.Errorf("it was %+v, and came back as %+v", want, got)
	}
}
