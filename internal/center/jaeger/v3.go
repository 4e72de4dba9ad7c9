package jaeger

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/query"
)

// keyWarnings is the span attribute in which Jaeger puts warnings.
const keyWarnings = "@jaeger@warnings"

func (s *server) v3Services(r *request) (any, error) {
	services, err := s.services(r.Context())
	return map[string]any{"services": services}, err
}

func (s *server) v3Operations(r *request) (any, error) {
	operations, err := s.operations(r.Context(), r.text("service"), r.text("spanKind", "span_kind"))
	for i, op := range operations {
		operations[i].Kind = cmp.Or(op.Kind, "internal")
	}
	return map[string]any{"operations": slices.Compact(operations)}, err
}

func (s *server) v3Dependencies(r *request) (any, error) {
	links, err := s.dependencies(r, r.time("startTime", "start_time"), r.time("endTime", "end_time"))
	return map[string]any{"dependencies": links}, err
}

func (s *server) v3Trace(r *request) (any, error) {
	t, err := s.get(r, r.PathValue("id"))
	if err != nil {
		return nil, err
	}
	return otlp(r, t)
}

func (s *server) v3Find(r *request) ([]*trace, error) {
	q := search{tags: map[string]string{}}
	q.Service = r.text("query.serviceName", "query.service_name")
	q.Operation = r.text("query.operationName", "query.operation_name", "query.span_name")
	q.From, q.To = r.time("query.startTimeMin", "query.start_time_min"), r.time("query.startTimeMax", "query.start_time_max")
	q.MinDuration, q.MaxDuration = r.duration("query.durationMin", "query.duration_min"), r.duration("query.durationMax", "query.duration_max")
	q.Limit = int(r.number(0, "query.searchDepth", "query.search_depth", "query.numTraces", "query.num_traces"))
	if text := r.text("query.attributes"); text != "" {
		q.addTags(r, text)
	}
	for name := range r.Form {
		if key, ok := strings.CutPrefix(name, "query.attributes["); ok {
			q.tags[strings.TrimSuffix(key, "]")] = r.Form.Get(name)
		}
	}
	if r.text("query.filter") != "" { // to ignore it would give the wrong traces
		return nil, fmt.Errorf("%w: query.filter is not supported; use query.attributes", query.ErrInvalid)
	}
	return s.find(r, q)
}

func (s *server) v3Search(r *request) (any, error) {
	found, err := s.v3Find(r)
	if err != nil {
		return nil, err
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("%w: %s", query.ErrNotFound, strings.Join(append([]string{"no traces found"}, r.warnings...), "; "))
	}
	return otlp(r, found...)
}

// otlp puts each trace's warnings on its top span. With rawTraces, a real trace stays as it was sent.
func otlp(r *request, traces ...*trace) (any, error) {
	raw := param(r, false, "true or false", strconv.ParseBool, "rawTraces", "raw_traces", "query.rawTraces", "query.raw_traces")
	if r.err != nil {
		return nil, r.err
	}
	all := ptrace.NewTraces()
	for _, t := range traces {
		if !raw {
			t.separateIDs()
		}
		if len(t.warnings) > 0 && (t.synthetic || !raw) {
			warnings := t.top().span.Attributes().PutEmptySlice(keyWarnings)
			for _, line := range t.warnings {
				warnings.AppendEmpty().SetStr(line)
			}
		}
		for _, p := range t.parts {
			p.Traces.ResourceSpans().MoveAndAppendTo(all.ResourceSpans())
		}
	}
	text, err := new(ptrace.JSONMarshaler).MarshalTraces(all)
	return map[string]json.RawMessage{"result": bytes.ToValidUTF8(text, []byte("\ufffd"))}, err
}

type summary struct {
	TraceID   string `json:"traceId"`
	Service   string `json:"rootServiceName"`
	Operation string `json:"rootOperationName"`
	Start     uint64 `json:"minStartTimeUnixNano,string"`
	End       uint64 `json:"maxEndTimeUnixNano,string"`
	tally
	Orphans  int      `json:"orphanSpanCount"`
	Services []*tally `json:"services"`
}

type tally struct {
	Name   string `json:"name,omitempty"`
	Spans  int    `json:"spanCount"`
	Errors int    `json:"errorSpanCount"`
}

func (t *tally) add(at located) {
	t.Spans++
	if at.failed() {
		t.Errors++
	}
}

func (s *server) v3Summaries(r *request) (any, error) {
	found, err := s.v3Find(r)
	summaries := make([]summary, len(found))
	for i, t := range found {
		summaries[i] = t.summary()
	}
	return map[string]any{"summaries": summaries}, err
}

func (t *trace) summary() summary {
	top, ids, services := t.top(), t.ids(), map[string]*tally{}
	s := summary{TraceID: t.id.String(), Service: top.service(), Operation: top.span.Name(), Start: math.MaxUint64}
	if t.synthetic { // a list of summaries shows nothing else of a trace
		s.Operation += " (regenerated)"
	}
	for at := range t.spans {
		name := at.service()
		services[name] = cmp.Or(services[name], &tally{Name: name})
		services[name].add(at)
		s.add(at)
		s.Start, s.End = min(s.Start, uint64(at.span.StartTimestamp())), max(s.End, uint64(at.span.EndTimestamp()))
		if parent := at.span.ParentSpanID(); !parent.IsEmpty() && !ids[parent] {
			s.Orphans++
		}
	}
	s.Services = slices.SortedFunc(maps.Values(services), func(a, b *tally) int { return cmp.Compare(a.Name, b.Name) })
	return s
}
