package record

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
	"tracefold/internal/span/pspan"
)

// plainSpan is a span in a form that both pdata and this package can give.
type plainSpan struct {
	head            string
	resource, attrs []plainAttr
}

type plainAttr struct {
	key    string
	typ    span.Type
	value  string // empty for span.TypeOther, whose encoding is the sender's
	opaque bool
}

func head(trace span.TraceID, s *span.Span) string {
	return fmt.Sprintf("%v %x %x %d %d %q %q kind=%d status=%d flags=%d row=%s", trace, s.ID, s.Parent, s.Start, s.End, s.Op.Service, s.Op.Name, s.Op.Kind, s.Status, s.Flags, rowText(s.Row))
}

func rowText(r *span.Row) string {
	var parts []string
	for _, p := range r.Dimensions {
		parts = append(parts, p.Key+"="+p.Value)
	}
	if r.Unknown {
		parts = append(parts, "unknown")
	}
	return strings.Join(parts, " ")
}

// addedText is what rowText shows of the keys that an edge has added.
func addedText(keys ...string) string { return span.DimAdded + "=" + span.AddedList(keys) }

func plainPair(p *span.Pair) plainAttr {
	if p.Type == span.TypeOther {
		return plainAttr{p.Key, p.Type, "", p.Opaque}
	}
	return plainAttr{p.Key, p.Type, p.Value, p.Opaque}
}

func plainOf(trace span.TraceID, s *span.Span) plainSpan {
	out := plainSpan{head: head(trace, s)}
	for _, p := range s.Resource.Attrs {
		out.resource = append(out.resource, plainPair(p))
	}
	for _, a := range s.Attrs {
		out.attrs = append(out.attrs, plainPair(a.Pair))
	}
	return out
}

func repair(s string) string { return strings.ToValidUTF8(s, "\ufffd") }

func oracleAttrs(m pcommon.Map, skip string) (out []plainAttr, keys map[string]bool) {
	keys = map[string]bool{}
	for k, v := range m.All() {
		if keys[k] || k == skip && skip != "" {
			continue
		}
		keys[k] = true
		a := plainAttr{key: repair(k), typ: span.TypeOther}
		switch v.Type() {
		case pcommon.ValueTypeStr:
			a.typ, a.value = span.TypeString, repair(v.Str())
		case pcommon.ValueTypeInt:
			a.typ, a.value = span.TypeInt, string(binary.LittleEndian.AppendUint64(nil, uint64(v.Int())))
		case pcommon.ValueTypeDouble:
			a.typ, a.value = span.TypeDouble, string(binary.LittleEndian.AppendUint64(nil, math.Float64bits(v.Double())))
		case pcommon.ValueTypeBool:
			a.typ, a.value = span.TypeBool, map[bool]string{false: "\x00", true: "\x01"}[v.Bool()]
		}
		out = append(out, a)
	}
	return out, keys
}

func firstString(m pcommon.Map, key string) string {
	for k, v := range m.All() {
		if k == key && v.Str() != "" {
			return v.Str()
		}
	}
	return ""
}

func orElse(s, placeholder string) string {
	if s == "" {
		return placeholder
	}
	return repair(s)
}

// oracle is what the spans of td should become, were no text too long.
func oracle(td ptrace.Traces) (out []plainSpan) {
	for _, rs := range td.ResourceSpans().All() {
		service := orElse(firstString(rs.Resource().Attributes(), "service.name"), UnknownService)
		resource, _ := oracleAttrs(rs.Resource().Attributes(), "service.name")
		slices.SortStableFunc(resource, func(a, b plainAttr) int { return strings.Compare(a.key, b.key) })
		resource = slices.CompactFunc(resource, func(a, b plainAttr) bool { return a.key == b.key })
		for _, ss := range rs.ScopeSpans().All() {
			for _, s := range ss.Spans().All() {
				out = append(out, plainSpan{oracleHead(service, rs.Resource(), s), resource, oracleSpanAttrs(ss.Scope(), s)})
			}
		}
	}
	return out
}

func oracleHead(service string, resource pcommon.Resource, s ptrace.Span) string {
	id, parent := s.SpanID(), s.ParentSpanID()
	want := span.Span{
		ID: binary.BigEndian.Uint64(id[:]), Parent: binary.BigEndian.Uint64(parent[:]),
		Start: int64(s.StartTimestamp()), End: int64(s.EndTimestamp()),
		Op:    &span.Op{Service: service, Name: orElse(s.Name(), UnnamedSpan)},
		Flags: map[uint32]span.Flags{0x100: span.LocalParent, 0x300: span.RemoteParent}[s.Flags()&0x300],
	}
	if k := s.Kind(); k > 0 && k <= ptrace.SpanKindConsumer {
		want.Op.Kind = span.Kind(k)
	}
	for _, link := range s.Links().All() {
		if s.Kind() == ptrace.SpanKindServer && link.TraceID() == s.TraceID() && link.SpanID() != parent {
			want.Flags |= span.LinksInTrace
		}
	}
	want.Op = span.NewOp(want.Op.Service, want.Op.Name, want.Op.Kind)
	want.Row, want.Status = pspan.Row(want.Op, resource, s, nil)
	return head(span.TraceID(s.TraceID()), &want)
}

func oracleSpanAttrs(scope pcommon.InstrumentationScope, s ptrace.Span) []plainAttr {
	attrs, own := oracleAttrs(s.Attributes(), "")
	add := func(key, value string) {
		if value != "" && !own[key] {
			attrs = append(attrs, plainAttr{key: key, value: repair(value)})
		}
	}
	ofScope, _ := oracleAttrs(scope.Attributes(), "")
	for _, a := range ofScope {
		a.key = span.ScopePrefix + a.key
		attrs = append(attrs, a)
	}
	add(span.KeyScopeName, scope.Name())
	add(span.KeyStatusMessage, s.Status().Message())
	exception, omitted, seen := "", "", map[string]bool{"": true}
	for _, e := range s.Events().All() {
		if !seen[e.Name()] && len(seen) <= MaxEventNames {
			seen[e.Name()] = true
			add(span.KeyEventName, e.Name())
		}
		if typ := firstString(e.Attributes(), span.KeyExceptionType); typ != "" && e.Name() == "exception" {
			exception = typ
		}
		for key := range e.Attributes().All() {
			if key != "" && slices.Contains(span.ConventionalEvents, e.Name()) && !span.IsEventKey(key) {
				omitted = key
				break
			}
		}
	}
	add(span.KeyExceptionType, exception)
	add(span.KeyOmitted, omitted)
	return attrs
}

// sameAttrs lets an opaque attribute stand for any value.
func sameAttrs(got, want []plainAttr) bool {
	return slices.EqualFunc(got, want, func(g, w plainAttr) bool {
		return g.key == w.key && g.typ == w.typ && (g.opaque || g.value == w.value)
	})
}

// compare checks got against the oracle. Spans of one trace must keep their order.
func compare(t testing.TB, got, want []plainSpan) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("got %d spans, want %d", len(got), len(want))
	}
	byTrace := func(a, b plainSpan) int { return strings.Compare(a.head[:32], b.head[:32]) }
	slices.SortStableFunc(got, byTrace)
	slices.SortStableFunc(want, byTrace)
	for i, g := range got {
		if w := want[i]; g.head != w.head || !sameAttrs(g.attrs, w.attrs) || !sameAttrs(g.resource, w.resource) {
			t.Fatalf("span %d:\n got %#v\nwant %#v", i, g, w)
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func marshal(td ptrace.Traces) []byte { return must(new(ptrace.ProtoMarshaler).MarshalTraces(td)) }

func unmarshal(b []byte) (ptrace.Traces, error) {
	return new(ptrace.ProtoUnmarshaler).UnmarshalTraces(b)
}

func expand(t testing.TB, x *Expander, request []byte) (out []plainSpan) {
	t.Helper()
	if err := x.Spans(request, func(trace span.TraceID, s *span.Span) { out = append(out, plainOf(trace, s)) }); err != nil {
		t.Fatal(err)
	}
	return out
}

func framesOf(frames ...[]byte) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for _, f := range frames {
			if !yield(f, nil) {
				return
			}
		}
	}
}
