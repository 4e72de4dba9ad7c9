package webui

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/model/attrs"
	"tracefold/internal/query"
	"tracefold/internal/regen"
	"tracefold/internal/span"
)

const maxFound = 200

func traceQuery(r *http.Request, f query.Filter) (query.TraceQuery, error) {
	least, err1 := durationParam(r, "min")
	most, err2 := durationParam(r, "max")
	limit, err3 := numberParam(r, "limit", query.DefaultTraces, maxFound)
	return query.TraceQuery{
		Filter: f, Operation: r.Form.Get("operation"), Errors: r.Form.Get("errors") != "",
		MinDuration: least, MaxDuration: most, Limit: limit,
	}, errors.Join(bounded(f), err1, err2, err3)
}

// traces searches the models.
func (s *server) traces(r *http.Request, f query.Filter) (any, error) {
	q, err := traceQuery(r, f)
	if err != nil {
		return nil, err
	}
	if key, value := r.Form.Get("key"), r.Form.Get("value"); key != "" {
		q.Match = func(t *regen.Trace) bool {
			return slices.ContainsFunc(t.Spans, func(sp regen.Span) bool { return passes(q, &sp.Span) && has(&sp.Span, key, value) })
		}
	}
	answer, err := s.engine.Search(r.Context(), q)
	if err != nil {
		return nil, err
	}
	found := make([]summary, len(answer.Traces))
	for i, t := range answer.Traces {
		found[i] = regenerated(t).summary
	}
	return map[string]any{"traces": found}, nil
}

// passes applies the filters of q that are about one span.
func passes(q query.TraceQuery, s *span.Span) bool {
	return (q.Service == "" || s.Op.Service == q.Service) && (q.Operation == "" || s.Op.Name == q.Operation) &&
		(!q.Errors || s.Status == span.StatusError) &&
		s.Duration() >= int64(q.MinDuration) && (q.MaxDuration == 0 || s.Duration() <= int64(q.MaxDuration))
}

func has(s *span.Span, key, value string) bool {
	is := func(p *span.Pair) bool { return p.Key == key && attrs.Text(p) == value }
	return slices.ContainsFunc(s.Attrs, func(a span.Attr) bool { return is(a.Pair) }) ||
		s.Resource != nil && slices.ContainsFunc(s.Resource.Attrs, is)
}

func regenerated(t *regen.Trace) *waterfall {
	td := ptrace.NewTraces()
	regen.OTLP(t, td)
	return newWaterfall(t.ID, td)
}

func (s *server) trace(r *http.Request, _ query.Filter) (any, error) {
	text := strings.TrimSpace(r.Form.Get("id"))
	b, err := hex.DecodeString(strings.Repeat("0", max(32-len(text), 0)) + text)
	if err != nil || len(b) != len(span.TraceID{}) {
		return nil, fmt.Errorf("%w: a trace id is up to 32 hex digits", query.ErrInvalid)
	}
	t, err := s.engine.Lookup(r.Context(), span.TraceID(b))
	if err != nil {
		return nil, err
	}
	return regenerated(t), nil
}
