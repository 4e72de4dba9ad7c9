// Package jaeger serves Jaeger's HTTP query APIs, the legacy one and v3, from the
// center's regenerated and real traces. docs/jaeger.md describes them.
package jaeger

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// Archive is the part of archive.Archive that is used here.
type Archive interface {
	Search(context.Context, archive.Query) (*archive.Results, error)
	Get(context.Context, span.TraceID) (*archive.Trace, error)
}

type server struct {
	data    *query.Engine
	real    Archive
	metrics *prom.Server
	tagTime time.Duration
}

// Mount adds the routes to mux, under /api/.
func Mount(mux *http.ServeMux, data *query.Engine, archived Archive, metrics *prom.Server) {
	s := &server{data, archived, metrics, tagTime}
	for path, h := range map[string]handler{
		"services":                      s.legacyServices,
		"services/{service}/operations": s.legacyOperationNames,
		"operations":                    s.legacyOperations,
		"traces":                        s.legacySearch,
		"traces/{id}":                   s.legacyTrace,
		"dependencies":                  s.legacyDependencies,
		"metrics/{name}":                s.monitor,
		"v3/services":                   s.v3Services,
		"v3/operations":                 s.v3Operations,
		"v3/traces":                     s.v3Search,
		"v3/traces/{id}":                s.v3Trace,
		"v3/trace-summaries":            s.v3Summaries,
		"v3/dependencies":               s.v3Dependencies,
	} {
		mux.Handle("GET /api/"+path, api.Answering(data, h))
	}
}

// request is an HTTP request, with the first error in its parameters and what its answer lacks.
type request struct {
	*http.Request
	err      error
	warnings []string
}

type handler func(*request) (any, error)

func (h handler) ServeHTTP(w http.ResponseWriter, in *http.Request) {
	r := &request{Request: in.WithContext(query.OneMoment(in.Context()))}
	r.err = query.ParseForm(r.Request)
	var answer any
	err := r.err
	if err == nil {
		answer, err = h(r)
	}
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	for _, line := range r.warnings {
		w.Header().Add(api.WarningHeader, api.Printable(line))
	}
	switch status := query.HTTPStatus(err); {
	case err == nil:
		api.WriteJSON(w, http.StatusOK, answer)
	case strings.HasPrefix(r.URL.Path, "/api/v3/"):
		api.WriteJSON(w, status, map[string]any{"error": map[string]any{"httpCode": status, "message": err.Error()}})
	default:
		api.WriteJSON(w, status, envelope{Errors: []problem{{Code: status, Message: err.Error()}}})
	}
}

// param returns the first of some spellings of a parameter that is given, read by parse.
func param[T any](r *request, otherwise T, want string, parse func(string) (T, error), names ...string) T {
	for _, name := range names {
		if text := r.Form.Get(name); text != "" {
			v, err := parse(text)
			if err != nil && r.err == nil {
				r.err = fmt.Errorf("%w: %s must be %s", query.ErrInvalid, name, want)
			}
			return v
		}
	}
	return otherwise
}

func (r *request) text(names ...string) string {
	return param(r, "", "", func(s string) (string, error) { return s, nil }, names...)
}

func (r *request) number(otherwise int64, names ...string) int64 {
	return param(r, otherwise, "a whole number, 0 or more", func(s string) (int64, error) {
		n, err := strconv.ParseUint(s, 10, 63)
		return int64(n), err
	}, names...)
}

func (r *request) millis(otherwise time.Duration, name string) time.Duration {
	const century = 100 * 365 * 24 * time.Hour
	return time.Duration(min(r.number(otherwise.Milliseconds(), name), century.Milliseconds())) * time.Millisecond
}

func (r *request) duration(names ...string) time.Duration {
	return max(param(r, 0, "like 250ms or 1.5s", time.ParseDuration, names...), 0)
}

func (r *request) time(names ...string) time.Time {
	return param(r, time.Time{}, "in RFC 3339", query.ParseTime, names...)
}

// lookback reads the range of dependencies and metrics.
func (r *request) lookback(otherwise time.Duration) (from, to time.Time) {
	to = time.UnixMilli(r.number(time.Now().UnixMilli(), "endTs"))
	return to.Add(-r.millis(otherwise, "lookback")), to
}

// listed is how far before the last delivery the lists of services and
// operations reach. Jaeger's requests for them name no range.
const listed = 48 * time.Hour

func (s *server) recent(ctx context.Context) (query.Filter, error) {
	regions, err := s.data.Regions(ctx)
	var last time.Time
	for _, r := range regions {
		if r.Next.After(last) {
			last = r.Next
		}
	}
	return query.Filter{From: last.Add(-listed).Truncate(time.Hour)}, err
}

func (s *server) services(ctx context.Context) ([]string, error) {
	f, err := s.recent(ctx)
	if err != nil {
		return nil, err
	}
	// The names are all in the indexes. Refusing each keeps its rows from being read.
	var mu sync.Mutex
	seen := map[string]bool{}
	_, err = s.data.Sums(ctx, query.SumsQuery{Filter: f, MatchService: func(name string) bool {
		mu.Lock()
		defer mu.Unlock()
		if !seen[name] {
			seen[strings.Clone(name)] = true
		}
		return false
	}})
	return append([]string{}, slices.Sorted(maps.Keys(seen))...), err
}

// kindNames are Jaeger's names of each span.Kind.
var kindNames = []string{"", "internal", "server", "client", "producer", "consumer"}

func kindName[K ~uint8 | ~int32](k K) string {
	if k < 0 || int(k) >= len(kindNames) {
		return ""
	}
	return kindNames[k]
}

type operation struct {
	Name string `json:"name"`
	Kind string `json:"spanKind"`
}

func (s *server) operations(ctx context.Context, service, kind string) ([]operation, error) {
	if service == "" {
		return nil, fmt.Errorf("%w: service is missing", query.ErrInvalid)
	}
	f, err := s.recent(ctx)
	if err != nil {
		return nil, err
	}
	f.Service = record.ServiceName(service)
	result, err := s.data.Sums(ctx, query.SumsQuery{Filter: f, By: query.ByName | query.ByKind, CountsOnly: true})
	if err != nil {
		return nil, err
	}
	list := []operation{}
	for _, series := range result.Series {
		if op := (operation{series.Name, kindName(series.Kind)}); kind == "" || kind == op.Kind {
			list = append(list, op)
		}
	}
	return list, nil
}

type dependency struct {
	Parent string `json:"parent"`
	Child  string `json:"child"`
	Calls  uint64 `json:"callCount"`
}

func (s *server) dependencies(r *request, from, to time.Time) ([]dependency, error) {
	if r.err != nil {
		return nil, r.err
	}
	result, err := s.data.Sums(r.Context(), query.SumsQuery{
		Filter: query.Filter{From: from, To: to}, Table: sums.Calls, By: query.ByService | query.ByName, CountsOnly: true})
	if err != nil {
		return nil, err
	}
	r.warnings = api.Warnings(result.Coverage)
	list, service := []dependency{}, r.text("service")
	for _, edge := range result.Series {
		if service == "" || service == edge.Service || service == edge.Name {
			list = append(list, dependency{edge.Service, edge.Name, edge.Points[0].Count})
		}
	}
	return list, nil
}
