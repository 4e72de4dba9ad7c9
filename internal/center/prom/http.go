package prom

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql"

	"tracefold/internal/center/api"
	"tracefold/internal/center/query"
)

// compatibleVersion tells Grafana which of Prometheus's routes it may use.
const compatibleVersion = "3.0.0"

// Mount adds Prometheus's query routes to mux, under /api/v1/.
func (s *Server) Mount(mux *http.ServeMux) {
	fixed := func(data any) handler { return func(*http.Request) (*reply, error) { return &reply{Data: data}, nil } }
	for path, h := range map[string]handler{
		"query":               s.instantQuery,
		"query_range":         s.rangeQuery,
		"series":              s.series,
		"labels":              s.labelNames,
		"label/{name}/values": s.labelValues,
		"metadata":            metadata,
		"format_query":        s.formatQuery,
		"alerts":              fixed(map[string]any{"alerts": []any{}}),
		"query_exemplars":     s.exemplars,
		"rules":               fixed(map[string]any{"groups": []any{}}),
		"status/buildinfo":    fixed(map[string]string{"application": "tracefold", "version": compatibleVersion}),
	} {
		compressed := gzhttp.GzipHandler(h)
		mux.Handle("GET /api/v1/"+path, compressed)
		mux.Handle("POST /api/v1/"+path, compressed)
	}
}

const maxBodyBytes = 16 * maxQueryBytes

type handler func(*http.Request) (*reply, error)

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	r.Body = http.MaxBytesReader(w, r.Body, maxBodyBytes)
	answer, err := h.call(r)
	if err == nil {
		answer.write(w)
		return
	}
	status, kind := query.HTTPStatus(err), "internal"
	switch {
	case errors.Is(err, errTimeout):
		status, kind = http.StatusServiceUnavailable, "timeout"
	case errors.Is(err, errEvaluation), status == http.StatusUnprocessableEntity:
		status, kind = http.StatusUnprocessableEntity, "execution"
	case status == http.StatusBadRequest:
		kind = "bad_data"
	case status == http.StatusServiceUnavailable:
		kind = "unavailable"
	}
	api.WriteJSON(w, status, map[string]string{"status": "error", "errorType": kind, "error": err.Error()})
}

var errTimeout = errors.New("the query ran for longer than its timeout")

func (h handler) call(r *http.Request) (*reply, error) {
	if err := cmp.Or(query.ParseForm(r), checkParams(r)); err != nil {
		return nil, err
	}
	if r.Form.Get("timeout") == "" {
		return h(r)
	}
	timeout, err := durationParam(r, "timeout")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(r.Context(), timeout, errTimeout)
	defer cancel()
	return h(r.WithContext(ctx))
}

// foreignFilters narrow an answer in VictoriaMetrics, in Thanos or in the center's own API. Prometheus ignores any parameter
// that it does not know, and clients rely on that, so only these are refused.
var foreignFilters = []string{"extra_label", "extra_filters", "extra_filters[]", "match", "storeMatch[]", "region", "service", "where", "kind", "from", "to"}

// checkParams refuses a request whose answer would ignore a part of it.
func checkParams(r *http.Request) error {
	refused := foreignFilters
	if r.Form.Has("query") {
		refused = append([]string{"match[]"}, refused...)
	}
	for _, name := range refused {
		if strings.Join(r.Form[name], "") != "" {
			return fmt.Errorf("%w: this route cannot obey the parameter %s; filter by label matchers, and give times as Prometheus takes them", query.ErrInvalid, name)
		}
	}
	for _, name := range []string{"lookback_delta", "max_lookback"} { // the second is VictoriaMetrics's name
		if r.Form.Get(name) != "" {
			return fmt.Errorf("%w: remove the parameter %s, as this server carries no value into a gap", query.ErrInvalid, name)
		}
	}
	for _, name := range []string{"query", "time", "start", "end", "step", "limit", "metric"} {
		if _, err := query.OneValue(r.Form, name); err != nil {
			return err
		}
	}
	return nil
}

// timeParam returns otherwise for a parameter that is absent. The zero time makes it required.
func timeParam(r *http.Request, name string, otherwise time.Time) (time.Time, error) {
	text := r.Form.Get(name)
	if text == "" && !otherwise.IsZero() {
		return otherwise, nil
	}
	t, err := query.ParseTime(text)
	if err != nil {
		return t, fmt.Errorf("%w (in %s)", err, name)
	}
	return t.Round(time.Millisecond), nil
}

// boundParam is timeParam for a range of a lookup, which Prometheus's clients leave open with the furthest times that it has.
func boundParam(r *http.Request, name string, otherwise time.Time) (time.Time, error) {
	text := r.Form.Get(name)
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && math.Abs(seconds) > 1e11 ||
		text == "-292273086-05-16T16:47:06Z" || text == "292277025-08-18T07:12:54.999999999Z" {
		if text[0] == '-' {
			return time.Unix(0, 0), nil
		}
		return time.Now().Add(day), nil
	}
	return timeParam(r, name, otherwise)
}

func durationParam(r *http.Request, name string) (time.Duration, error) {
	text := r.Form.Get(name)
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds >= 1e-3 && seconds < 1e9 {
		return time.Duration(math.Round(seconds*1e3)) * time.Millisecond, nil
	}
	if d, err := model.ParseDuration(text); err == nil && d > 0 {
		return time.Duration(d), nil
	}
	return 0, fmt.Errorf("%w: %s must be positive, in seconds or like 1m30s", query.ErrInvalid, name)
}

func (s *Server) formatQuery(r *http.Request) (*reply, error) {
	q := Query{Text: r.Form.Get("query")}
	if err := q.check(); err != nil {
		return nil, err
	}
	expr, err := s.parser.ParseExpr(q.Text)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", query.ErrInvalid, err)
	}
	return &reply{Data: formatted(expr)}, nil
}

func (s *Server) instantQuery(r *http.Request) (*reply, error) {
	t, err := timeParam(r, "time", s.data.Now())
	if err != nil {
		return nil, err
	}
	return s.answer(r, Query{Start: t, Ruler: r.Form.Has("step")}) // vmalert sends one, though Prometheus has no use for it
}

func (s *Server) rangeQuery(r *http.Request) (*reply, error) {
	start, startErr := timeParam(r, "start", time.Time{})
	end, endErr := timeParam(r, "end", time.Time{})
	step, stepErr := durationParam(r, "step")
	if err := errors.Join(startErr, endErr, stepErr); err != nil {
		return nil, err
	}
	return s.answer(r, Query{Start: start, End: end, Step: step})
}

func (s *Server) answer(r *http.Request, q Query) (*reply, error) {
	limit, err := limitParam(r)
	if err != nil {
		return nil, err
	}
	q.Text = r.Form.Get("query")
	evaluated, err := s.Run(r.Context(), q)
	if err != nil {
		return nil, err
	}
	answer := &reply{Data: evaluated.Value}
	switch v := evaluated.Value.(type) {
	case promql.Vector:
		answer = limited(v, limit)
	case promql.Matrix:
		answer = limited(v, limit)
	}
	answer.Data = result{answer.Data, evaluated.Value.Type()}
	answer.Warnings = append(answer.Warnings, evaluated.Warnings...)
	answer.Infos = evaluated.Infos
	return answer, nil
}
