package record

import (
	"bytes"
	"encoding/binary"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/protobuf/encoding/protowire"
)

// builder makes requests in which every span has a trace of its own.
type builder struct{ spans uint64 }

func (b *builder) traces(service string, n int, fill func(i int, s ptrace.Span)) ptrace.Traces {
	td := ptrace.NewTraces()
	rs := td.ResourceSpans().AppendEmpty()
	rs.Resource().Attributes().PutStr("service.name", service)
	spans := rs.ScopeSpans().AppendEmpty().Spans()
	for range n {
		s := spans.AppendEmpty()
		var id pcommon.TraceID
		binary.BigEndian.PutUint64(id[8:], b.spans+1)
		s.SetTraceID(id)
		s.SetSpanID(pcommon.SpanID(id[8:]))
		s.SetName("op")
		s.SetStartTimestamp(1e18)
		s.SetEndTimestamp(pcommon.Timestamp(1e18 + b.spans))
		fill(int(b.spans), s)
		b.spans++
	}
	return td
}

func resourceOf(td ptrace.Traces) pcommon.Map {
	return td.ResourceSpans().At(0).Resource().Attributes()
}

// field encodes a protobuf field that holds the parts end to end.
func field(number protowire.Number, parts ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), bytes.Join(parts, nil))
}

func textField(number protowire.Number, s string) []byte { return field(number, []byte(s)) }

// spanRequest is a request of one span that has these fields.
func spanRequest(fields ...[]byte) []byte { return field(1, field(2, field(2, fields...))) }

// everything has each field of OTLP, and each type of value, in each place.
func everything() ptrace.Traces {
	values := func(m pcommon.Map) {
		must(0, m.FromRaw(nil))
		m.PutStr("text", "héllo")
		m.PutStr("empty text", "")
		m.PutStr("long", string(bytes.Repeat([]byte("x"), 300)))
		m.PutInt("int", -7)
		m.PutDouble("double", 0.25)
		m.PutBool("bool", true)
		m.PutEmpty("empty")
		m.PutEmptyBytes("bytes").FromRaw([]byte{0xff, 0})
		must(0, m.PutEmptySlice("array").FromRaw([]any{"a", 1, []any{true}}))
		m.PutEmptyMap("map").PutStr("private", "hunter2")
		m.PutStr("private", "hunter2")
	}
	td := new(builder).traces("", 3, func(i int, s ptrace.Span) {
		s.SetParentSpanID(pcommon.SpanID{byte(i)})
		s.SetKind(ptrace.SpanKind(2 + 3*i))
		s.SetFlags(uint32(0x101 + 0x100*i))
		s.TraceState().FromRaw("ot=th:c")
		s.Status().SetCode(ptrace.StatusCode(2 * i))
		s.Status().SetMessage("it broke")
		s.SetDroppedEventsCount(300)
		values(s.Attributes())
		for _, name := range []string{"retry", "exception", "retry", "exception"} {
			e := s.Events().AppendEmpty()
			e.SetName(name)
			e.SetTimestamp(5)
			values(e.Attributes())
			e.Attributes().PutStr("exception.type", name+string(rune('0'+s.Events().Len())))
		}
		link := s.Links().AppendEmpty()
		link.SetTraceID(s.TraceID())
		link.SetSpanID(s.SpanID())
		link.SetFlags(1)
		values(link.Attributes())
	})
	values(resourceOf(td))
	resourceOf(td).PutStr("service.name", "checkout")
	scope := td.ResourceSpans().At(0).ScopeSpans().At(0).Scope()
	scope.SetName("net/http")
	scope.SetVersion("1.2")
	values(scope.Attributes())
	return td
}
