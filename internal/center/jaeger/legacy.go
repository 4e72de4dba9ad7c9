package jaeger

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"tracefold/internal/center/query"
)

// maxIDs is the most traces that one request may name.
const maxIDs = 20

type envelope struct {
	Data   any       `json:"data"`
	Total  int       `json:"total"`
	Limit  int       `json:"limit"`
	Offset int       `json:"offset"`
	Errors []problem `json:"errors"`
}

type problem struct {
	Code    int    `json:"code,omitempty"`
	Message string `json:"msg"`
	TraceID string `json:"traceID,omitempty"`
}

func list[T any](items []T, err error) (any, error) {
	return envelope{Data: items, Total: len(items)}, err
}

func (s *server) legacyServices(r *request) (any, error) { return list(s.services(r.Context())) }

func (s *server) legacyOperations(r *request) (any, error) {
	return list(s.operations(r.Context(), r.text("service"), r.text("spanKind")))
}

func (s *server) legacyOperationNames(r *request) (any, error) {
	operations, err := s.operations(r.Context(), r.PathValue("service"), "")
	names := make([]string, len(operations))
	for i, op := range operations {
		names[i] = op.Name
	}
	return list(slices.Compact(names), err)
}

func (s *server) legacyDependencies(r *request) (any, error) {
	from, to := r.lookback(24 * time.Hour)
	return list(s.dependencies(r, from, to))
}

// legacyTrace ignores start and end. An id is enough, and Grafana sends them in the wrong unit.
func (s *server) legacyTrace(r *request) (any, error) {
	t, err := s.get(r, r.PathValue("id"))
	if err != nil {
		return nil, err
	}
	return list([]legacyTrace{t.legacy()}, nil)
}

func (s *server) legacySearch(r *request) (any, error) {
	if ids := r.Form["traceID"]; len(ids) > 0 {
		return s.legacyTraces(r, ids)
	}
	q := search{tags: map[string]string{}}
	q.Service, q.Operation, q.Limit = r.text("service"), r.text("operation"), int(r.number(0, "limit"))
	q.MinDuration, q.MaxDuration = r.duration("minDuration"), r.duration("maxDuration")
	q.To = time.UnixMicro(r.number(time.Now().UnixMicro(), "end"))
	q.From = time.UnixMicro(r.number(q.To.Add(-listed).UnixMicro(), "start"))
	for _, text := range r.Form["tags"] {
		if text != "" {
			q.addTags(r, text)
		}
	}
	for _, text := range r.Form["tag"] {
		key, value, ok := strings.Cut(text, ":")
		if !ok {
			return nil, fmt.Errorf("%w: tag must be like key:value", query.ErrInvalid)
		}
		q.tags[key] = value
	}
	found, err := s.find(r, q)
	traces := make([]legacyTrace, len(found))
	for i, t := range found {
		traces[i] = t.legacy()
	}
	answer := envelope{Data: traces, Total: len(traces)}
	if len(traces) == 0 { // then there is no trace to carry them
		for _, line := range r.warnings {
			answer.Errors = append(answer.Errors, problem{Message: line})
		}
	}
	return answer, err
}

// legacyTraces returns the traces that it finds, and says why it lacks the others.
func (s *server) legacyTraces(r *request, ids []string) (any, error) {
	if len(ids) > maxIDs {
		return nil, fmt.Errorf("%w: it names over %d traces", query.ErrLimit, maxIDs)
	}
	traces, misses := []legacyTrace{}, []problem(nil)
	for _, id := range ids {
		switch t, err := s.get(r, id); {
		case err == nil:
			traces = append(traces, t.legacy())
		case errors.Is(err, query.ErrNotFound):
			misses = append(misses, problem{http.StatusNotFound, err.Error(), id})
		default:
			return nil, err
		}
	}
	return envelope{Data: traces, Total: len(traces), Errors: misses}, nil
}
