// Package api is the base of the center's stable API, under /tracefold/v1/. It serves the routes for windows, counts,
// profiles and exports, and has the handling of parameters and errors that packages analysis and archive use for theirs.
// openapi.yaml describes every route, and docs/reference/api.md explains them.
//
// A route refuses a parameter that it does not take, since an answer that ignored a filter would mislead. Released routes
// and fields keep their names and meanings. The package keeps no state.
package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"tracefold/internal/center/query"
)

// Mount adds the routes to mux.
func Mount(mux *http.ServeMux, e *query.Engine) {
	s := server{e}
	for route, h := range map[string]Handler{
		"regions":    JSON(s.regions).Taking("region"),
		"windows":    JSON(s.windows).Only(),
		"operations": JSON(s.operations).Only("operation", "kind", "where", "by"),
		"timeline":   JSON(s.timeline).Only("kind"),
		"dimensions": JSON(s.dimensions).Only(),
		"edges":      JSON(s.edges).Only("callers", "peers", "where", "by"),
		"profile":    Handler(s.profile).Only("type", "version", "operation"),
		"profiles":   JSON(s.profiles).Only(),
		"export":     Handler(s.export).Only(TraceParameters...),
	} {
		mux.Handle("GET /tracefold/v1/"+route, h.OwnKeys(e))
	}
	mux.Handle("GET /tracefold/v1/openapi.yaml", Handler(serveDescription).Taking())
}

// Handler is a route that takes the parameters of query.ParseFilter. It
// returns an error only if it has written nothing, and that is sent as JSON.
type Handler func(w http.ResponseWriter, r *http.Request, f query.Filter) error

func (h Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	SetHeaders(w)
	if err := query.ParseForm(r); err != nil {
		writeError(w, err)
		return
	}
	f, err := query.ParseFilter(r.Form)
	if err == nil {
		err = h(w, r.WithContext(query.OneSnapshot(r.Context())), f)
	}
	if err != nil {
		writeError(w, err)
	}
}

// Answering returns h, with the traces that it gets from e counted as memory until it has written them.
// h must write its body in one call.
func Answering(e *query.Engine, h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, done := e.Answering(r.Context())
		defer done()
		h.ServeHTTP(answer{w, ctx}, r.WithContext(ctx))
	})
}

// answerStall is how long an answer that counts as memory waits for a client that reads nothing.
const answerStall = 30 * time.Second

// answer keeps a slow client from holding more of the queries' memory than its answer's bytes, and a stalled one from holding any.
type answer struct {
	http.ResponseWriter
	ctx context.Context
}

func (a answer) Write(body []byte) (int, error) {
	query.Encoded(a.ctx, int64(cap(body)))
	return writeAll(a.ResponseWriter, body, answerStall)
}

// Only is Taking for a route that takes from, to, region, service and more.
func (h Handler) Only(more ...string) Handler {
	return h.Taking(append([]string{"from", "to", "region", "service"}, more...)...)
}

// lists is the parameters that may be repeated.
var lists = []string{"region", "where", "by", "attr"}

// Taking returns h, which refuses any other parameter, and a second value of one that is no list. An answer that ignored a filter would mislead.
func (h Handler) Taking(known ...string) Handler {
	return func(w http.ResponseWriter, r *http.Request, f query.Filter) error {
		for _, name := range slices.Sorted(maps.Keys(r.Form)) {
			value, err := query.OneValue(r.Form, name)
			if !slices.Contains(known, name) && value != "" {
				list := strings.Replace(strings.Join(known, ", "), "where", "where=DIMENSION=VALUE", 1)
				return fmt.Errorf("%w: there is no parameter %.80q; this route takes %s", query.ErrInvalid, name, list)
			}
			if err != nil && !slices.Contains(lists, name) {
				return err
			}
		}
		return h(w, r, f)
	}
}

// OwnKeys returns h with its filter as query.Engine.WithOwnKeys has it.
func (h Handler) OwnKeys(e *query.Engine) Handler {
	return func(w http.ResponseWriter, r *http.Request, f query.Filter) error {
		f, err := e.WithOwnKeys(r.Context(), f, r.Form)
		if err != nil {
			return err
		}
		return h(w, r, f)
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

func (s server) regions(r *http.Request, f query.Filter) (any, error) {
	regions, err := s.Regions(r.Context())
	regions = slices.DeleteFunc(regions, func(r query.Region) bool { return len(f.Regions) > 0 && !slices.Contains(f.Regions, r.Name) })
	u := s.Upgrade()
	return map[string]any{"regions": regions, "short_files": s.ShortFiles(), "version": u.Version, "upgrade": u.Unfinished()}, err
}

func (s server) windows(r *http.Request, f query.Filter) (any, error) {
	windows, err := s.Windows(r.Context(), f)
	return map[string]any{"windows": windows}, err
}

func (s server) timeline(r *http.Request, f query.Filter) (any, error) {
	return s.Timeline(r.Context(), f)
}

func boolParam(r *http.Request, name string) (bool, error) {
	v, err := strconv.ParseBool(cmp.Or(r.Form.Get(name), "false"))
	if err != nil {
		return false, fmt.Errorf("%w: %s must be true or false", query.ErrInvalid, name)
	}
	return v, nil
}

// SetHeaders sets the headers that every answer to a query has, and adds a WarningHeader for each warning.
func SetHeaders(w http.ResponseWriter, warnings ...string) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	for _, line := range warnings {
		w.Header().Add(WarningHeader, Printable(line))
	}
}
