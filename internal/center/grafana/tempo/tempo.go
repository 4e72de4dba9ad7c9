// Package tempo serves the HTTP API of Grafana's Tempo under /tempo, from the center's real traces, models and sums.
// docs/reference/grafana.md describes it. It keeps no state.
//
// Grafana fails a query whose answer has a field that Tempo's lacks. So no type here may gain one, and what an answer
// lacks is said in the places that Tempo's messages do have.
package tempo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"strconv"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/grafana"
	"tracefold/internal/center/query"
	"tracefold/internal/center/viewer"
	"tracefold/internal/span/search"
	"tracefold/internal/span/search/traceql"
)

// compatibleVersion tells Grafana which of Tempo's routes it may use.
const compatibleVersion = "2.8.0"

// Archive is the part of archive.Archive that is used here. Every real span and real trace id comes through it.
type Archive interface {
	viewer.Archive
	Examples(context.Context, archive.ExampleQuery) ([]archive.Example, error)
	CountRings(context.Context, map[string]search.Count) ([]archive.RegionCounts, error)
}

type server struct {
	data grafana.Source
	real Archive
}

// Mount adds the routes to mux.
func Mount(mux *http.ServeMux, data grafana.Source, archived Archive) {
	s := &server{data, archived}
	fixed := func(answer any) handler { return func(*request) (any, error) { return answer, nil } }
	for path, h := range map[string]handler{
		"":                              unknownRoute,
		"api/echo":                      fixed(encoded{"text/plain; charset=utf-8", []byte("echo")}),
		"api/status/buildinfo":          fixed(map[string]string{"version": compatibleVersion, "branch": "tracefold", "goVersion": runtime.Version()}),
		"api/traces/{id}":               s.traceV1,
		"api/v2/traces/{id}":            s.traceV2,
		"api/search":                    s.search,
		"api/search/tags":               s.tagsV1,
		"api/v2/search/tags":            s.tagsV2,
		"api/search/tag/{values...}":    s.valuesV1,
		"api/v2/search/tag/{values...}": s.valuesV2,
		"api/metrics/query_range":       s.metricsRange,
		"api/metrics/query":             s.metricsInstant,
	} {
		mux.Handle("GET /tempo/"+path, api.Answering(data.Engine, h))
	}
}

func unknownRoute(r *request) (any, error) {
	return nil, fmt.Errorf("%w: tracefold does not serve %.100q; under /tempo/api/ it has echo, traces, search, tags and metrics", query.ErrNotFound, r.URL.Path)
}

// request is an HTTP request, with the first error in its parameters and what its answer lacks.
type request struct {
	*http.Request
	err      error
	warnings []string
}

// handler returns an answer, which is written as JSON unless it is encoded.
type handler func(*request) (any, error)

type encoded struct {
	contentType string
	body        []byte
}

func (h handler) ServeHTTP(w http.ResponseWriter, in *http.Request) {
	ctx, cancel := grafana.Limited(query.OneSnapshot(in.Context()))
	defer cancel()
	r := &request{Request: in.WithContext(ctx)}
	var answer any
	err := query.ParseForm(r.Request)
	if err == nil {
		answer, err = h(r)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = cmp.Or(context.Cause(ctx), err)
	}
	api.SetHeaders(w, r.warnings...)
	switch e, ok := answer.(encoded); {
	case err != nil: // Grafana shows the body as it is
		http.Error(w, err.Error(), query.HTTPStatus(err))
	case ok:
		w.Header().Set("Content-Type", e.contentType)
		_, _ = w.Write(e.body) // it fails only if the client has gone
	default:
		api.WriteJSON(w, http.StatusOK, answer)
	}
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", query.ErrInvalid, fmt.Sprintf(format, args...))
}

func (r *request) refuse(format string, args ...any) { r.err = cmp.Or(r.err, invalid(format, args...)) }

// text returns a parameter that has some names.
func (r *request) text(names ...string) string {
	value, err := query.OneValue(r.Form, names...)
	r.err = cmp.Or(r.err, err)
	return value
}

func (r *request) count(name string, otherwise int) int {
	n, err := strconv.Atoi(cmp.Or(r.text(name), strconv.Itoa(otherwise)))
	if err != nil || n < 0 {
		r.refuse("%s must be a whole number, 0 or more", name)
	}
	return n
}

// time reads Unix seconds or nanoseconds, or RFC 3339. Grafana sends 0 for no time, which gives the zero time.
func (r *request) time(name string) time.Time {
	text := cmp.Or(r.text(name), "0")
	if n, err := strconv.ParseInt(text, 10, 64); err == nil && n == 0 {
		return time.Time{}
	} else if err == nil && n >= 1e17 {
		return time.Unix(0, n).UTC()
	}
	t, err := query.ParseTime(text)
	if err != nil {
		r.err = cmp.Or(r.err, fmt.Errorf("%w (in %s)", err, name))
	}
	return t
}

// duration reads seconds, or a duration with its unit. It is zero if it is not given.
func (r *request) duration(name string) time.Duration {
	text := cmp.Or(r.text(name), "0")
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		text += "s"
	}
	d, err := traceql.ParseDuration(text)
	if err != nil || d < 0 {
		r.refuse("write %s in seconds, or like 1m30s", name)
	}
	return d
}

// period returns the request's range, which is the last hour by default.
func (r *request) period(now time.Time) (from, to time.Time) {
	to = cmp.Or(r.time("end"), now)
	if from = cmp.Or(r.time("start"), to.Add(-cmp.Or(r.duration("since"), time.Hour))); to.Before(from) {
		r.refuse("the range ends before its start")
	}
	return from, to
}

func (r *request) query() *traceql.Query {
	q, err := traceql.Parse(r.text("q", "query"))
	if err != nil {
		r.refuse("%v", err)
	}
	return q
}

// partial is the status of an answer that may lack something.
const partial = "PARTIAL"

// verdict is where the answers for traces and metrics say what they lack.
type verdict struct {
	Status  string `json:"status,omitempty"`
	Message string `json:"message,omitempty"`
}
