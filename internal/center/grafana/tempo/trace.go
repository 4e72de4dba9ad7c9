package tempo

import (
	"bytes"
	"encoding/json"
	"strings"

	"go.opentelemetry.io/collector/pdata/ptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"tracefold/internal/center/viewer"
)

const (
	protobuf = "application/protobuf"
	// keyWarning is the attribute that carries a warning where Grafana would show no other.
	keyWarning = "tracefold.warning"
)

// The fields of the answer of the v2 route, and the status that means partial. Its trace is encoded as OTLP's TracesData is.
const fieldTrace, fieldStatus, fieldMessage, statusPartial = 1, 3, 4, 1

func (r *request) wantsProtobuf() bool { return strings.Contains(r.Header.Get("Accept"), protobuf) }

// trace finds the request's trace. Its range is only a hint of where Tempo should look, and an id needs none here.
// A miss is 404 on both routes, since Grafana shows the reasons in an error and not those in an empty answer.
func (s *server) trace(r *request) (all ptrace.Traces, v verdict, err error) {
	filter := r.spanFilter()
	if r.err != nil {
		return all, v, r.err
	}
	var t *viewer.Trace
	if t, r.warnings, err = viewer.Get(r.Context(), s.data.Engine, s.real, r.PathValue("id")); err != nil {
		return all, v, err
	}
	var matches map[ptrace.Span]bool
	if filter != nil {
		if matches, err = filter.matching(t); err != nil {
			return all, v, err
		}
	}
	if t.SeparateIDs(); filter != nil {
		t.Warnings = append(t.Warnings, filter.keep(t, matches))
	}
	if v.Message = strings.Join(t.Warnings, "; "); len(r.warnings) > 0 {
		v.Status = partial
	}
	if top := t.Top(); t.Synthetic && top != (viewer.Located{}) {
		top.Span.Attributes().PutStr(keyWarning, v.Message)
	}
	all = ptrace.NewTraces()
	for _, p := range t.Parts {
		p.Traces.ResourceSpans().MoveAndAppendTo(all.ResourceSpans())
	}
	return all, v, nil
}

func (s *server) traceV1(r *request) (any, error) {
	td, _, err := s.trace(r)
	if err != nil {
		return nil, err
	}
	if r.wantsProtobuf() {
		body, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
		return encoded{protobuf, body}, err
	}
	batches, err := batchesOf(td)
	return map[string]any{"batches": batches}, err
}

func (s *server) traceV2(r *request) (any, error) {
	td, v, err := s.trace(r)
	if err != nil {
		return nil, err
	}
	if !r.wantsProtobuf() {
		batches, err := batchesOf(td)
		return struct {
			Trace map[string]any `json:"trace"`
			verdict
		}{map[string]any{"resourceSpans": batches}, v}, err
	}
	trace, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	body := protowire.AppendBytes(protowire.AppendTag(nil, fieldTrace, protowire.BytesType), trace)
	if v.Status == partial {
		body = protowire.AppendVarint(protowire.AppendTag(body, fieldStatus, protowire.VarintType), statusPartial)
	}
	if v.Message != "" {
		body = protowire.AppendString(protowire.AppendTag(body, fieldMessage, protowire.BytesType), v.Message)
	}
	return encoded{protobuf, body}, err
}

// batchesOf writes each resource's spans in protobuf's standard JSON, as Tempo does. Unlike OTLP's JSON, that has ids in base64 and kinds by name.
func batchesOf(td ptrace.Traces) (batches []json.RawMessage, _ error) {
	td, err := withValidText(td)
	if err != nil {
		return nil, err
	}
	wire, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	var message tracepb.TracesData
	if err == nil {
		err = proto.Unmarshal(wire, &message)
	}
	for _, rs := range message.GetResourceSpans() {
		text, err := protojson.Marshal(rs)
		if err != nil {
			return nil, err
		}
		batches = append(batches, text)
	}
	return batches, err
}

// withValidText repairs what a sender wrote that is not UTF-8, which protobuf's library refuses.
func withValidText(td ptrace.Traces) (ptrace.Traces, error) {
	text, err := new(ptrace.JSONMarshaler).MarshalTraces(td)
	if err != nil {
		return td, err
	}
	return new(ptrace.JSONUnmarshaler).UnmarshalTraces(bytes.ToValidUTF8(text, []byte("\ufffd")))
}
