package exacttest

import (
	"encoding/binary"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
)

// Span describes a span for Request.
type Span struct {
	Trace      span.TraceID
	ID, Parent uint64
	Name       string
	End        time.Time
	Duration   time.Duration
	Failed     bool
	Payload    []byte // if set, the attribute "payload"
}

// Request returns one service's spans as protobuf.
func Request(service string, spans ...Span) []byte {
	td := ptrace.NewTraces()
	rs := td.ResourceSpans().AppendEmpty()
	rs.Resource().Attributes().PutStr("service.name", service)
	ss := rs.ScopeSpans().AppendEmpty()
	ss.Scope().SetName("exacttest")
	for _, s := range spans {
		out := ss.Spans().AppendEmpty()
		out.SetTraceID(pcommon.TraceID(s.Trace))
		out.SetSpanID(pcommon.SpanID(binary.BigEndian.AppendUint64(nil, s.ID)))
		out.SetParentSpanID(pcommon.SpanID(binary.BigEndian.AppendUint64(nil, s.Parent)))
		out.SetName(s.Name)
		out.SetStartTimestamp(pcommon.NewTimestampFromTime(s.End.Add(-s.Duration)))
		out.SetEndTimestamp(pcommon.NewTimestampFromTime(s.End))
		if s.Failed {
			out.Status().SetCode(ptrace.StatusCodeError)
		}
		if s.Payload != nil {
			out.Attributes().PutEmptyBytes("payload").FromRaw(s.Payload)
		}
	}
	request, _ := new(ptrace.ProtoMarshaler).MarshalTraces(td) // it cannot fail
	return request
}
