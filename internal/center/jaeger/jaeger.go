// Package jaeger serves Jaeger's HTTP query APIs, the legacy one and v3, from the
// center's regenerated and real traces. docs/reference/jaeger.md describes them.
//
// The package only translates requests and answers, and keeps no state.
package jaeger

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/center/viewer"
	"tracefold/internal/span/record"
)

// Archive is the part of archive.Archive that is used here.
type Archive = viewer.Archive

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
		"services":                      only(s.legacyServices),
		"services/{service}/operations": only(s.legacyOperationNames, "spanKind"),
		"operations":                    only(s.legacyOperations, "service", "spanKind"),
		"traces":                        only(s.legacySearch, legacySearchParams...),
		"traces/{id}":                   only(s.legacyTrace, "raw", "start", "end"),
		"dependencies":                  only(s.legacyDependencies, "service", "endTs", "lookback"),
		"metrics/{name}":                only(s.monitor, monitorParams...),
		"v3/services":                   only(s.v3Services),
		"v3/operations":                 only(s.v3Operations, "service", "spanKind"),
		"v3/traces":                     only(s.v3Search, v3SearchParams...),
		"v3/traces/{id}":                only(s.v3Trace, "rawTraces", "query.rawTraces", "startTime", "endTime"),
		"v3/trace-summaries":            only(s.v3Summaries, v3SearchParams...),
		"v3/dependencies":               only(s.v3Dependencies, "service", "startTime", "endTime"),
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
	r := &request{Request: in.WithContext(query.OneSnapshot(in.Context()))}
	r.err = query.ParseForm(r.Request)
	var answer any
	err := r.err
	if err == nil {
		answer, err = h(r)
	}
	api.SetHeaders(w, r.warnings...)
	switch status := query.HTTPStatus(err); {
	case err == nil:
		api.WriteJSON(w, http.StatusOK, answer)
	case strings.HasPrefix(r.URL.Path, "/api/v3/"):
		api.WriteJSON(w, status, map[string]any{"error": map[string]any{"httpCode": status, "message": err.Error()}})
	default:
		api.WriteJSON(w, status, envelope{Errors: []problem{{Code: status, Message: err.Error()}}})
	}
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
	return s.data.Services(ctx, f)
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

// operations lists a service's, of the request's spanKind if it has one. Those without a kind are listed with the given one.
func (s *server) operations(r *request, service, noKind string) ([]operation, error) {
	ctx, kind := r.Context(), kindOf(r.text("spanKind"))
	if service == "" {
		r.refuse("service is missing")
	}
	if kind != "" && !slices.Contains(query.KindNames, kind) {
		r.refuse("%.40q is not a span kind", kind)
	}
	if r.err != nil {
		return nil, r.err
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
		if op := (operation{series.Name, cmp.Or(kindName(series.Kind), noKind)}); kind == "" || kind == op.Kind || kind == query.KindNames[0] && series.Kind == 0 {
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
	service := r.text("service")
	if r.err != nil {
		return nil, r.err
	}
	result, err := s.data.Sums(r.Context(), query.SumsQuery{
		Filter: query.Filter{From: from, To: to}, Table: sums.Calls, By: query.ByService | query.ByName, CountsOnly: true})
	if err != nil {
		return nil, err
	}
	list, ends := []dependency{}, map[string]bool{"": true}
	for _, edge := range result.Series {
		if service == "" || service == edge.Service || service == edge.Name {
			list = append(list, dependency{edge.Service, edge.Name, edge.Points[0].Count})
			ends[edge.Service], ends[edge.Name] = true, true
		}
	}
	result.BadClocks = slices.DeleteFunc(result.BadClocks, func(b ledger.BadClock) bool { return !ends[b.Service] })
	r.warnings = api.Warnings(result.Coverage)
	return list, nil
}
