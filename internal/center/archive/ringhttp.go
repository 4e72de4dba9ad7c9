package archive

import (
	"bytes"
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

	"tracefold/internal/center/api"
	"tracefold/internal/center/query"
	"tracefold/internal/span"
	"tracefold/internal/span/search"
)

// SearchPath searches every span that the regions hold, and then the traces that the center stores.
const SearchPath = "/tracefold/v1/search"

// progressStall is how long a search waits for a client that reads nothing.
const progressStall = 10 * time.Second

var searchParameters = append([]string{"attr", "value", "contains", "query", "limit", "budget", "stream"}, api.TraceParameters...)

// Conditions returns what a span must meet to pass a query's filters, but for its time, its region and its tags.
// For the kind query.Served, which depends on other spans, they take nested spans too.
func Conditions(q query.TraceQuery) (all []search.Condition) {
	add := func(given bool, c search.Condition) {
		if given {
			all = append(all, c)
		}
	}
	add(q.Service != "", search.Is(search.Service, q.Service))
	add(q.Operation != "", search.Is(search.Name, q.Operation))
	add(q.Errors, search.Is(search.Status, search.StatusNames[span.StatusError]))
	add(q.MinDuration > 0, search.Condition{Field: search.Duration, Op: search.AtLeast, Value: q.MinDuration.String()})
	add(q.MaxDuration > 0, search.Condition{Field: search.Duration, Op: search.AtMost, Value: q.MaxDuration.String()})
	add(q.Kind == query.Served, search.Condition{Any: []search.Condition{search.Is(search.Kind, "server"), search.Is(search.Kind, "consumer")}})
	add(q.Kind != query.Served && q.Kind != "", search.Is(search.Kind, q.Kind))
	for _, status := range q.NotStatus {
		add(true, search.Condition{Field: search.Status, Op: search.NotEqual, Value: search.StatusNames[status]})
	}
	for _, key := range slices.Sorted(maps.Keys(q.Dimensions)) {
		var either search.Condition
		for _, text := range span.DimensionTexts(q.Dimensions[key]) {
			either.Any = append(either.Any, search.Condition{Field: search.Dimension, Key: key, Value: text})
		}
		if len(either.Any) == 1 {
			either = either.Any[0]
		}
		add(true, either)
	}
	return all
}

func parseRingQuery(r *http.Request, f query.Filter) (q RingQuery, _ error) {
	invalid := func(format string, args ...any) (RingQuery, error) {
		return q, fmt.Errorf("%w: %s", query.ErrInvalid, fmt.Sprintf(format, args...))
	}
	filters, err := api.ParseTraceQuery(r, f)
	if err != nil {
		return q, err
	}
	if f.Kind == query.Served {
		return invalid("kind must be one of %s", strings.Join(search.KindNames, ", "))
	}
	all := Conditions(filters)
	for _, text := range r.Form["attr"] {
		key, value, hasValue := query.CutPair(text)
		switch {
		case text == "":
		case key == "":
			return invalid("write attr like order.id=1234, or give a key alone")
		case hasValue:
			all = append(all, search.Has(key, value))
		default:
			all = append(all, search.Condition{Field: search.Attribute, Key: key, Op: search.Exists})
		}
	}
	if value := r.Form.Get("value"); value != "" {
		readings := []search.Condition{search.Has("", value)}
		if trimmed := strings.TrimSpace(value); trimmed != value && trimmed != "" { // it was probably pasted
			readings = append(readings, search.Has("", trimmed))
		}
		all = append(all, search.Condition{Any: readings})
	}
	if part := r.Form.Get("contains"); part != "" {
		all = append(all, search.Condition{Field: search.Attribute, Op: search.Contains, Value: part})
	}
	q = RingQuery{Query: search.Spans(all...), From: f.From, To: f.To, Regions: f.Regions, Bare: true}
	if text := r.Form.Get("query"); text != "" {
		in := json.NewDecoder(strings.NewReader(text))
		in.DisallowUnknownFields()
		if q.Query = nil; len(all) > 0 {
			return invalid("beside query, only from, to and region narrow a search; put the other conditions into it")
		}
		if err := in.Decode(&q.Query); err != nil || !json.Valid([]byte(text)) {
			return invalid("query must be one JSON object, like {\"spans\":{\"field\":\"status\",\"value\":\"error\"}}: %v", cmp.Or[any](err, "more follows it"))
		}
	}
	if q.Limit, err = strconv.Atoi(cmp.Or(r.Form.Get("limit"), "0")); err != nil {
		return invalid("limit must be a whole number")
	}
	if q.Budget, err = time.ParseDuration(cmp.Or(r.Form.Get("budget"), DefaultBudget.String())); err != nil || q.Budget <= 0 {
		return invalid("write budget like 500ms or 30s")
	}
	return q, nil
}

// serveRings answers with the results. With stream, it sends the results so far as a line of JSON whenever they change.
func (a *Archive) serveRings(w http.ResponseWriter, r *http.Request, f query.Filter) error {
	q, err := parseRingQuery(r, f)
	if err != nil {
		return err
	}
	stream, err := strconv.ParseBool(cmp.Or(r.Form.Get("stream"), "false"))
	if err != nil {
		return fmt.Errorf("%w: stream must be true or false", query.ErrInvalid)
	}
	ctx, leave := context.WithCancel(r.Context())
	defer leave()
	var sent []byte
	send := func(v any) {
		line, _ := json.Marshal(v) // plain fields
		if line = append(line, '\n'); bytes.Equal(line, sent) {
			return
		}
		sent = line
		w.Header().Set("Content-Type", "application/x-ndjson")
		w.Header().Set("X-Accel-Buffering", "no") // or nginx holds the lines back
		out := http.NewResponseController(w)
		_ = out.SetWriteDeadline(time.Now().Add(progressStall)) // a recorder has none
		if _, err := w.Write(line); err != nil || out.Flush() != nil {
			leave()
		}
		_ = out.SetWriteDeadline(time.Time{})
	}
	if stream {
		q.Progress = func(results *RingResults) { send(results) }
	}
	switch results, err := a.searchEverywhere(ctx, q); {
	case err != nil && sent == nil:
		return err
	case err != nil:
		send(api.Failure{Error: err.Error()})
	case stream:
		send(results)
	default:
		api.WriteJSON(w, http.StatusOK, results)
	}
	return nil
}

// searchRoute returns the route of SearchPath. What it gathers counts as a query's memory.
func (a *Archive) searchRoute(e *query.Engine) http.Handler {
	return api.Handler(func(w http.ResponseWriter, r *http.Request, f query.Filter) error {
		ctx, done := e.Answering(r.Context())
		defer done()
		return a.serveRings(w, r.WithContext(ctx), f)
	}).OwnKeys(e).Only(searchParameters...)
}
