// Package api serves the center's own routes, under /tracefold/v1/.
// docs/api.md describes them.
package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"

	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
)

// Mount adds the routes to mux.
func Mount(mux *http.ServeMux, e *query.Engine) {
	s := server{e}
	mux.Handle("GET /tracefold/v1/regions", JSON(s.regions))
	mux.Handle("GET /tracefold/v1/windows", JSON(s.windows))
	mux.Handle("GET /tracefold/v1/operations", JSON(s.operations))
	mux.Handle("GET /tracefold/v1/edges", JSON(s.edges))
	mux.Handle("GET /tracefold/v1/profile", Handler(s.profile))
	mux.Handle("GET /tracefold/v1/profiles", JSON(s.profiles))
	mux.Handle("GET /tracefold/v1/export", Handler(s.export))
}

// Handler is a route that takes the parameters from, to, region and service. It
// returns an error only if it has written nothing, and that is sent as JSON.
type Handler func(w http.ResponseWriter, r *http.Request, f query.Filter) error

func (h Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	if err := r.ParseForm(); err != nil {
		writeError(w, fmt.Errorf("%w: %w", query.ErrInvalid, err))
		return
	}
	f, err := query.ParseFilter(r.Form)
	if err == nil {
		err = h(w, r.WithContext(query.OneMoment(r.Context())), f)
	}
	if err != nil {
		writeError(w, err)
	}
}

// JSON returns a route that answers with what fn returns.
func JSON(fn func(*http.Request, query.Filter) (any, error)) Handler {
	return func(w http.ResponseWriter, r *http.Request, f query.Filter) error {
		v, err := fn(r, f)
		if err == nil {
			WriteJSON(w, http.StatusOK, v)
		}
		return err
	}
}

// Failure is the body of an error.
type Failure struct {
	Error string `json:"error"`
}

func writeError(w http.ResponseWriter, err error) {
	status := query.HTTPStatus(err)
	if status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	WriteJSON(w, status, Failure{err.Error()})
}

// WriteJSON answers with v, or with a Failure if JSON cannot hold v, as with a NaN.
func WriteJSON(w http.ResponseWriter, status int, v any) {
	body, err := json.Marshal(v)
	if err != nil {
		WriteJSON(w, http.StatusInternalServerError, Failure{"cannot write the answer: " + err.Error()})
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(append(body, '\n')) // the client may have gone
}

type server struct{ *query.Engine }

func (s server) regions(r *http.Request, _ query.Filter) (any, error) {
	regions, err := s.Regions(r.Context())
	return map[string]any{"regions": regions}, err
}

func (s server) windows(r *http.Request, f query.Filter) (any, error) {
	windows, err := s.Windows(r.Context(), f)
	return map[string]any{"windows": windows}, err
}

// Spans sums up a set of spans.
type Spans struct {
	Count  uint64 `json:"count"`
	Errors uint64 `json:"errors"`
	P50    int64  `json:"p50_ns"`
	P99    int64  `json:"p99_ns"`
	// If the model gave something up, Error is the bound on the percentiles.
	Coarsened bool    `json:"coarsened,omitempty"`
	Error     float64 `json:"error,omitempty"`
	MayBeLow  bool    `json:"may_be_low,omitempty"`
}

// SpansOf sums up v.
func SpansOf(v *sums.Value) Spans {
	s := Spans{Count: v.Count, Errors: v.Errors, P50: v.Durations.Quantile(0.5), P99: v.Durations.Quantile(0.99), MayBeLow: v.MayBeLow}
	if v.Coarsened {
		s.Coarsened, s.Error = true, v.Error
	}
	return s
}

// Operation is a row of /operations.
type Operation struct {
	Region    string `json:"region"`
	Service   string `json:"service"`
	Operation string `json:"operation"`
	Spans
}

// Operations is the answer of /operations.
type Operations struct {
	Operations []Operation `json:"operations"`
	query.Coverage
}

const byRow = query.ByRegion | query.ByService | query.ByName

func (s server) operations(r *http.Request, f query.Filter) (any, error) {
	result, err := s.Sums(r.Context(), query.SumsQuery{Filter: f, By: byRow})
	if err != nil {
		return nil, err
	}
	rows := make([]Operation, len(result.Series))
	for i, s := range result.Series {
		rows[i] = Operation{s.Region, s.Service, s.Name, SpansOf(&s.Points[0].Value)}
	}
	return Operations{rows, result.Coverage}, nil
}

// Edge is a row of /edges.
type Edge struct {
	Region string `json:"region"`
	Caller string `json:"caller"`
	Callee string `json:"callee"`
	Spans
}

// Edges is the answer of /edges.
type Edges struct {
	Edges []Edge `json:"edges"`
	query.Coverage
}

// edges lists the calls that a service makes, or with callers=true, those it gets.
func (s server) edges(r *http.Request, f query.Filter) (any, error) {
	q := query.SumsQuery{Filter: f, Table: sums.Calls, By: byRow}
	callers, err := boolParam(r, "callers")
	if err != nil {
		return nil, err
	}
	if callers {
		q.Table = sums.Callers
	}
	result, err := s.Sums(r.Context(), q)
	if err != nil {
		return nil, err
	}
	rows := make([]Edge, len(result.Series))
	for i, s := range result.Series {
		rows[i] = Edge{s.Region, s.Service, s.Name, SpansOf(&s.Points[0].Value)}
		if callers {
			rows[i].Caller, rows[i].Callee = s.Name, s.Service
		}
	}
	return Edges{rows, result.Coverage}, nil
}

func boolParam(r *http.Request, name string) (bool, error) {
	v, err := strconv.ParseBool(cmp.Or(r.Form.Get(name), "false"))
	if err != nil {
		return false, fmt.Errorf("%w: %s must be true or false", query.ErrInvalid, name)
	}
	return v, nil
}
