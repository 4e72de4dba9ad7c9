package jaeger

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/common/model"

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
	return list(s.operations(r, r.text("service"), ""))
}

func (s *server) legacyOperationNames(r *request) (any, error) {
	operations, err := s.operations(r, r.PathValue("service"), "")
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

// legacyForm returns how a request wants its traces written.
func legacyForm(r *request) func(*trace) legacyTrace {
	if r.flag("raw") {
		return (*trace).rawLegacy
	}
	return (*trace).legacy
}

// legacyTrace ignores start and end. An id is enough, and Grafana sends them in the wrong unit.
func (s *server) legacyTrace(r *request) (any, error) {
	t, err := s.get(r, r.PathValue("id"))
	if err != nil {
		return nil, err
	}
	form := legacyForm(r)
	return list([]legacyTrace{form(t)}, r.err)
}

func (s *server) legacySearch(r *request) (any, error) {
	form := legacyForm(r)
	if ids := r.Form["traceID"]; len(ids) > 0 {
		return s.legacyTraces(r, ids, form)
	}
	q := search{tags: r.readTags("tags", "tag")}
	q.Service, q.Operation, q.Limit = r.text("service"), r.text("operation"), int(r.number(0, "limit"))
	q.MinDuration, q.MaxDuration = r.duration("minDuration"), r.duration("maxDuration")
	q.To = time.UnixMicro(r.number(time.Now().UnixMicro(), "end"))
	back := model.Duration(listed)
	if r.text("start") == "" && r.text("lookback") != "custom" { // Jaeger's UI sends its user's choice beside the times that it makes of it
		back = param(r, back, "like 1h or 2d", model.ParseDuration, "lookback")
	}
	q.From = time.UnixMicro(r.number(q.To.Add(-time.Duration(back)).UnixMicro(), "start"))
	found, err := s.find(r, q)
	traces := make([]legacyTrace, len(found))
	for i, t := range found {
		traces[i] = form(t)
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
func (s *server) legacyTraces(r *request, ids []string, form func(*trace) legacyTrace) (any, error) {
	if len(ids) > maxIDs {
		return nil, fmt.Errorf("%w: it names over %d traces", query.ErrLimit, maxIDs)
	}
	traces, misses := []legacyTrace{}, []problem(nil)
	for _, id := range ids {
		switch t, err := s.get(r, id); {
		case err == nil:
			traces = append(traces, form(t))
		case errors.Is(err, query.ErrNotFound):
			misses = append(misses, problem{http.StatusNotFound, err.Error(), id})
		default:
			return nil, err
		}
	}
	return envelope{Data: traces, Total: len(traces), Errors: misses}, r.err
}
