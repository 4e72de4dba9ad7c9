package jaeger

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/query"
)

// keyWarnings is the span attribute in which Jaeger puts warnings.
const keyWarnings = "@jaeger@warnings"

// v3Attributes is the parameter with a search's tags. It holds a JSON object, or has one key after it in brackets.
const v3Attributes = "query.attributes"

func (s *server) v3Services(r *request) (any, error) {
	services, err := s.services(r.Context())
	return map[string]any{"services": services}, err
}

func (s *server) v3Operations(r *request) (any, error) {
	operations, err := s.operations(r, r.text("service"), "internal")
	return map[string]any{"operations": slices.Compact(operations)}, err
}

func (s *server) v3Dependencies(r *request) (any, error) {
	links, err := s.dependencies(r, r.time("startTime"), r.time("endTime"))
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
	q := search{tags: r.readTags(v3Attributes)}
	q.Service, q.Operation = r.text("query.serviceName"), r.text("query.operationName", "query.spanName")
	q.From, q.To = r.time("query.startTimeMin"), r.time("query.startTimeMax")
	q.MinDuration, q.MaxDuration = r.duration("query.durationMin"), r.duration("query.durationMax")
	q.Limit = int(r.number(0, "query.searchDepth", "query.numTraces"))
	if size := int(r.number(0, "query.pagination.pageSize")); size > 0 { // there is only one page
		q.Limit = min(size, cmp.Or(q.Limit, size))
	}
	for name := range r.Form {
		if key, ok := strings.CutPrefix(name, v3Attributes+"["); ok {
			r.addTag(q.tags, strings.TrimSuffix(key, "]"), r.text(name))
		}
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
	raw := r.flag("rawTraces", "query.rawTraces")
	if r.err != nil {
		return nil, r.err
	}
	all := ptrace.NewTraces()
	for _, t := range traces {
		if !raw {
			t.SeparateIDs()
		}
		if len(t.Warnings) > 0 && (t.Synthetic || !raw) {
			warnings := t.top().Span.Attributes().PutEmptySlice(keyWarnings)
			for _, line := range t.Warnings {
				warnings.AppendEmpty().SetStr(line)
			}
		}
		for _, p := range t.Parts {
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
	top, ids, services := t.top(), t.IDs(), map[string]*tally{}
	s := summary{TraceID: t.ID.String(), Service: top.service(), Operation: top.Span.Name(), Start: math.MaxUint64}
	if t.Synthetic { // a list of summaries shows nothing else of a trace
		s.Operation += " (regenerated)"
	}
	for at := range t.spans {
		name := at.service()
		services[name] = cmp.Or(services[name], &tally{Name: name})
		services[name].add(at)
		s.add(at)
		s.Start, s.End = min(s.Start, uint64(at.Span.StartTimestamp())), max(s.End, uint64(at.Span.EndTimestamp()))
		if parent := at.Span.ParentSpanID(); !parent.IsEmpty() && !ids[parent] {
			s.Orphans++
		}
	}
	s.Services = slices.SortedFunc(maps.Values(services), func(a, b *tally) int { return cmp.Compare(a.Name, b.Name) })
	return s
}
